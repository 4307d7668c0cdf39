#pragma once

#include <cstdint>

namespace paldera {

// The newest format of stored data and of shard commands that this program reads and writes.
inline constexpr std::uint32_t kProgramFormatVersion = 7;

// Each predicate tells whether a site or a shard command of `format_version` has one feature of format 7.
// docs/disk-format.md describes them.

// A deletion and a mount's commit name the file's ancestors by id.
constexpr bool has_ancestor_ids(std::uint32_t format_version) { return format_version >= 7; }

// A deletion can require that a staged file is closed and has a given version.
constexpr bool has_conditional_deletion(std::uint32_t format_version) { return format_version >= 7; }

// A mount's flush seals a draft, and the release of its last handle publishes it.
constexpr bool has_sealed_drafts(std::uint32_t format_version) { return format_version >= 7; }

// A replica waits for the mode and owner of a dataset's ancestors before it publishes the dataset's entries.
constexpr bool has_ancestor_dependencies(std::uint32_t format_version) { return format_version >= 7; }

// Discarding a dataset's history keeps the dataset's state.
constexpr bool has_retained_dataset_state(std::uint32_t format_version) { return format_version >= 7; }

// A dataset that a merge marks as exposed keeps the mode and owner of its root directory.
constexpr bool has_exposed_access(std::uint32_t format_version) { return format_version >= 7; }

// Discarding a dataset's history at a fenced site keeps its staged entries, and a history that the peer lacks.
constexpr bool has_retained_staged_entries(std::uint32_t format_version) { return format_version >= 7; }

// The mode, the owner and the times of an entry do not count towards the limit of its attributes.
constexpr bool limits_only_extended_attributes(std::uint32_t format_version) { return format_version >= 7; }

// A quota can refuse the restore of a deleted file.
constexpr bool has_restore_refusals(std::uint32_t format_version) { return format_version >= 7; }

}  // namespace paldera
