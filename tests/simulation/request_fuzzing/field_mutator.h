#pragma once

#include <google/protobuf/message.h>

#include <map>
#include <string>
#include <vector>

#include "io/random.h"

namespace paldera {

// Changes any protobuf message through reflection, so that a new field is covered without a change here. New values
// are boundary values, or values that a field of the same name had in an earlier message.
class FieldMutator {
 public:
  explicit FieldMutator(Random& random) : random_(random) {}

  void record_values(const google::protobuf::Message& message);
  // Changes one field of `message` or of a message in it, or adds unknown fields.
  void mutate_message(google::protobuf::Message& message) { mutate_at_depth(message, 0); }
  // Sets about half of the fields, if possible to recorded values.
  void fill_message(google::protobuf::Message& message);

 private:
  using Field = google::protobuf::FieldDescriptor;
  using Message = google::protobuf::Message;

  void mutate_at_depth(Message& message, int depth);
  void add_unknown_fields(Message& message, int depth);
  void mutate_list(Message& message, const Field& field);
  // Sets the field, or appends to it if it is repeated.
  void store_value(Message& message, const Field& field, bool prefers_recorded_value);
  std::uint64_t generate_integer(const Field& field, std::uint64_t current_value, bool prefers_recorded_value);
  std::string generate_string(const Field& field, const std::string& current_value, bool prefers_recorded_value);
  template <typename Value>
  void record_value(std::vector<Value>& values, Value value);

  Random& random_;
  // By the last word of the field's name, such as "id" or "path", and by the whole name.
  std::map<std::string, std::vector<std::uint64_t>> integers_;
  std::map<std::string, std::vector<std::string>> strings_;
  std::map<std::string, std::vector<std::string>> serialized_messages_;  // By type name.
};

template <typename Elements>
const auto& choose_element(Random& random, const Elements& elements) {
  return elements[random.generate_below(std::size(elements))];
}

}  // namespace paldera
