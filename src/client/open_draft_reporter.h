#pragma once

#include <map>

#include "client/draft_seal.h"
#include "client/site_connection.h"

namespace paldera {

// Answers the leaders' queries about the sealed drafts of one client, with one long poll for each of their shards.
class OpenDraftReporter {
 public:
  explicit OpenDraftReporter(SiteConnection& site) : site_(site) {}

  void add_draft(std::uint32_t shard_id, std::uint64_t draft_id, DraftSeal seal);
  // A query about it stays unanswered.
  void remove_draft(std::uint32_t shard_id, std::uint64_t draft_id);

 private:
  Task<void> run_polls(std::uint32_t shard_id);

  SiteConnection& site_;
  // By shard and draft id. A shard has an element for as long as it is polled.
  std::map<std::uint32_t, std::map<std::uint64_t, DraftSeal>> seals_;
  TaskGroup tasks_;
};

}  // namespace paldera
