#include "simulation/request_fuzzing/field_mutator.h"

#include <google/protobuf/unknown_field_set.h>

#include <array>
#include <bit>
#include <limits>

namespace paldera {
namespace {

using Field = google::protobuf::FieldDescriptor;
using Message = google::protobuf::Message;

constexpr std::size_t kMaxRecordedValueCount = 24;
constexpr int kParserRecursionLimit = 100;
constexpr int kUnknownFieldNumber = 9999;
constexpr auto kBoundaryExponents = std::to_array<int>({1, 8, 12, 16, 18, 20, 31, 32, 40, 63});
constexpr auto kBoundaryLengths = std::to_array<std::size_t>({1, 254, 255, 256, 4000, 4097, 32'000, 70'000});
constexpr auto kSuffixes =
    std::to_array<std::string_view>({"/", "/..", "/f", "/.recovered", {"\0", 1}, "\xff", "\r\n"});

std::string get_last_word(const Field& field) {
  std::string word = field.name().substr(field.name().rfind('_') + 1);
  if (field.is_repeated() && word.ends_with('s')) word.pop_back();
  return word;
}

// 0 for a repeated field, and for one that is not an integer of 32 or 64 bits.
std::uint64_t get_integer(const Message& message, const Field& field) {
  const auto& reflection = *message.GetReflection();
  if (field.is_repeated()) return 0;
  if (field.cpp_type() == Field::CPPTYPE_UINT64) return reflection.GetUInt64(message, &field);
  if (field.cpp_type() == Field::CPPTYPE_INT64) return reflection.GetInt64(message, &field);
  return field.cpp_type() == Field::CPPTYPE_UINT32 ? reflection.GetUInt32(message, &field) : 0;
}

void store_integer(Message& message, const Field& field, std::uint64_t value) {
  using Reflection = google::protobuf::Reflection;
  const auto store = [&]<typename Value>(void (Reflection::*set)(Message*, const Field*, Value) const,
                                         void (Reflection::*add)(Message*, const Field*, Value) const, auto converted) {
    (message.GetReflection()->*(field.is_repeated() ? add : set))(&message, &field, static_cast<Value>(converted));
  };
  switch (field.cpp_type()) {
    case Field::CPPTYPE_UINT64:
      return store(&Reflection::SetUInt64, &Reflection::AddUInt64, value);
    case Field::CPPTYPE_INT64:
      return store(&Reflection::SetInt64, &Reflection::AddInt64, value);
    case Field::CPPTYPE_UINT32:
      return store(&Reflection::SetUInt32, &Reflection::AddUInt32, value);
    case Field::CPPTYPE_INT32:
      return store(&Reflection::SetInt32, &Reflection::AddInt32, value);
    case Field::CPPTYPE_DOUBLE:
      return store(&Reflection::SetDouble, &Reflection::AddDouble, std::bit_cast<double>(value));
    case Field::CPPTYPE_FLOAT:
      return store(&Reflection::SetFloat, &Reflection::AddFloat, value);
    case Field::CPPTYPE_ENUM:
      return store(&Reflection::SetEnumValue, &Reflection::AddEnumValue,
                   value % (field.enum_type()->value_count() + 1));
    default:
      return store(&Reflection::SetBool, &Reflection::AddBool,
                   field.is_repeated() || !message.GetReflection()->GetBool(message, &field));
  }
}

std::vector<const Field*> list_set_fields(const Message& message) {
  std::vector<const Field*> fields;
  message.GetReflection()->ListFields(message, &fields);
  return fields;
}

}  // namespace

template <typename Value>
void FieldMutator::record_value(std::vector<Value>& values, Value value) {
  if (values.size() < kMaxRecordedValueCount) return values.push_back(std::move(value));
  values[random_.generate_below(values.size())] = std::move(value);
}

void FieldMutator::record_values(const Message& message) {
  const auto& reflection = *message.GetReflection();
  record_value(serialized_messages_[message.GetTypeName()], message.SerializeAsString());
  for (const Field* field : list_set_fields(message)) {
    if (field->cpp_type() == Field::CPPTYPE_MESSAGE) {
      record_values(field->is_repeated() ? reflection.GetRepeatedMessage(message, field, 0)
                                         : reflection.GetMessage(message, field));
      continue;
    }
    if (field->is_repeated()) continue;
    for (const std::string& name : {field->name(), get_last_word(*field)}) {
      if (field->cpp_type() == Field::CPPTYPE_STRING)
        record_value(strings_[name], reflection.GetString(message, field));
      if (const std::uint64_t value = get_integer(message, *field); value != 0) record_value(integers_[name], value);
    }
  }
}

std::uint64_t FieldMutator::generate_integer(const Field& field, std::uint64_t current_value,
                                             bool prefers_recorded_value) {
  const std::uint64_t kind = prefers_recorded_value ? random_.generate_below(3) : random_.generate_below(8);
  const auto& recorded = integers_[kind < 2 && integers_.contains(field.name()) ? field.name() : get_last_word(field)];
  if (kind < 3 && !recorded.empty()) return choose_element(random_, recorded);
  if (kind < 4) return random_.generate_below(20);
  const std::uint64_t difference = random_.generate_below(3) - 1;
  if (kind == 4) return current_value + (difference == 0 ? current_value : difference);
  if (kind == 5) return (std::uint64_t{1} << choose_element(random_, kBoundaryExponents)) + difference;
  return kind == 6 ? std::numeric_limits<std::uint64_t>::max() - random_.generate_below(2) : random_.generate_uint64();
}

std::string FieldMutator::generate_string(const Field& field, const std::string& current_value,
                                          bool prefers_recorded_value) {
  const std::uint64_t kind = prefers_recorded_value ? 0 : random_.generate_below(6);
  const auto& recorded = strings_[kind == 0 && strings_.contains(field.name()) ? field.name() : get_last_word(field)];
  if (kind < 2 && !recorded.empty()) return choose_element(random_, recorded);
  // Invalid UTF-8 in a field of type `string` would only make the request unparsable.
  if (field.type() == Field::TYPE_STRING) return std::string(choose_element(random_, kBoundaryLengths), 'n');
  if (kind < 3) return current_value + std::string(choose_element(random_, kSuffixes));
  if (kind == 3) return current_value.substr(0, current_value.rfind('/'));
  if (kind == 4) return current_value + "/" + std::string(choose_element(random_, kBoundaryLengths), 'n');
  return random_.generate_bytes(random_.generate_below(12));
}

void FieldMutator::store_value(Message& message, const Field& field, bool prefers_recorded_value) {
  const auto& reflection = *message.GetReflection();
  if (field.cpp_type() == Field::CPPTYPE_MESSAGE) {
    Message& child =
        *(field.is_repeated() ? reflection.AddMessage(&message, &field) : reflection.MutableMessage(&message, &field));
    const std::vector<std::string>& recorded = serialized_messages_[child.GetTypeName()];
    if (recorded.empty() || random_.generate_below(4) == 0) return fill_message(child);
    child.ParseFromString(choose_element(random_, recorded));
  } else if (field.cpp_type() != Field::CPPTYPE_STRING) {
    store_integer(message, field, generate_integer(field, get_integer(message, field), prefers_recorded_value));
  } else if (field.is_repeated()) {
    reflection.AddString(&message, &field, generate_string(field, "", prefers_recorded_value));
  } else {
    reflection.SetString(&message, &field,
                         generate_string(field, reflection.GetString(message, &field), prefers_recorded_value));
  }
}

void FieldMutator::fill_message(Message& message) {
  const auto& descriptor = *message.GetDescriptor();
  for (int index = 0; index < descriptor.field_count(); ++index) {
    const Field& field = *descriptor.field(index);
    const auto* const oneof = field.real_containing_oneof();
    // Hardly any request is accepted without its path.
    const bool is_required = get_last_word(field) == "path";
    if (is_required || random_.generate_below(oneof != nullptr ? oneof->field_count() : 2) == 0) {
      store_value(message, field, true);
    }
  }
}

void FieldMutator::mutate_list(Message& message, const Field& field) {
  const auto& reflection = *message.GetReflection();
  const int size = reflection.FieldSize(message, &field);
  const std::uint64_t kind = size == 0 ? 0 : random_.generate_below(4);
  if (kind == 1) return reflection.RemoveLast(&message, &field);
  if (kind == 2 && field.cpp_type() == Field::CPPTYPE_MESSAGE) {
    return reflection.AddMessage(&message, &field)->CopyFrom(reflection.GetRepeatedMessage(message, &field, 0));
  }
  store_value(message, field, false);
  if (kind != 3) return;
  reflection.SwapElements(&message, &field, static_cast<int>(random_.generate_below(size)), size);
  reflection.RemoveLast(&message, &field);
}

// The groups are nested as deeply as the parser of the request allows.
void FieldMutator::add_unknown_fields(Message& message, int depth) {
  google::protobuf::UnknownFieldSet* fields = message.GetReflection()->MutableUnknownFields(&message);
  for (; depth < kParserRecursionLimit; ++depth) fields = fields->AddGroup(kUnknownFieldNumber);
}

void FieldMutator::mutate_at_depth(Message& message, int depth) {
  const auto& reflection = *message.GetReflection();
  const auto& descriptor = *message.GetDescriptor();
  std::vector<const Field*> children = list_set_fields(message);
  std::erase_if(children, [](const Field* field) { return field->cpp_type() != Field::CPPTYPE_MESSAGE; });
  // The outer levels of a request have few fields that the servers store.
  if (!children.empty() && random_.generate_below(10) >= (depth < 2 ? 2U : 5U)) {
    const Field& field = *choose_element(random_, children);
    if (!field.is_repeated()) return mutate_at_depth(*reflection.MutableMessage(&message, &field), depth + 1);
    const auto index = static_cast<int>(random_.generate_below(reflection.FieldSize(message, &field)));
    return mutate_at_depth(*reflection.MutableRepeatedMessage(&message, &field, index), depth + 1);
  }
  if (descriptor.field_count() == 0 || random_.generate_below(25) == 0) return add_unknown_fields(message, depth);
  const Field& field = *descriptor.field(static_cast<int>(random_.generate_below(descriptor.field_count())));
  if (field.is_repeated()) return mutate_list(message, field);
  if (reflection.HasField(message, &field) && random_.generate_below(5) == 0) {
    return reflection.ClearField(&message, &field);
  }
  store_value(message, field, false);
}

}  // namespace paldera
