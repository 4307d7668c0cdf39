#pragma once

#include <fuzzer/FuzzedDataProvider.h>
#include <google/protobuf/message.h>

#include <bit>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace paldera {

// A small number, a boundary or any value.
inline std::uint64_t generate_integer(FuzzedDataProvider& input) {
  const auto choice = input.ConsumeIntegral<std::uint8_t>();
  if (choice < 128) return choice % 8;
  if (choice < 192) return std::uint64_t{1} << (choice % 64);
  if (choice < 224) return (std::uint64_t{2} << (2 * (choice % 32) + 1)) - 1 - input.ConsumeIntegralInRange(0, 1);
  return input.ConsumeIntegral<std::uint64_t>();
}

// Fills messages from a fuzzer's input. It reuses the values of the messages that it was shown, by field name, so that
// requests carry real paths, ids and capabilities.
class MessageGenerator {
  using Message = google::protobuf::Message;
  using Field = google::protobuf::FieldDescriptor;

 public:
  explicit MessageGenerator(FuzzedDataProvider& input) : input_(input) {}

  void add_string(std::string text) { strings_.push_back(std::move(text)); }

  void record_values(const Message& message) {
    std::unique_ptr<Message> copy(message.New());
    copy->CopyFrom(message);
    messages_[message.GetDescriptor()].push_back(std::move(copy));
    const auto& reflection = *message.GetReflection();
    std::vector<const Field*> fields;
    reflection.ListFields(message, &fields);
    for (const Field* field : fields) {
      if (field->is_map()) continue;
      if (field->cpp_type() == Field::CPPTYPE_MESSAGE) {
        record_values(field->is_repeated() ? reflection.GetRepeatedMessage(message, field, 0)
                                           : reflection.GetMessage(message, field));
      } else if (field->cpp_type() == Field::CPPTYPE_UINT64 && !field->is_repeated()) {
        integers_[field->name()].push_back(reflection.GetUInt64(message, field));
      }
    }
  }

  void fill_message(Message& message, int depth = 0) {
    constexpr int kMaxDepth = 6;
    const google::protobuf::Descriptor& descriptor = *message.GetDescriptor();
    if (descriptor.field_count() == 0 || depth > kMaxDepth) return;
    const auto& known = messages_[&descriptor];
    if (!known.empty() && input_.ConsumeBool()) message.CopyFrom(*choose_element(known));
    for (int count = input_.ConsumeIntegralInRange(0, descriptor.field_count() + 1); count > 0; --count) {
      fill_field(message, *descriptor.field(input_.ConsumeIntegralInRange(0, descriptor.field_count() - 1)), depth);
    }
  }

 private:
  template <typename Element>
  const Element& choose_element(const std::vector<Element>& elements) {
    return elements[elements.size() - 1 - input_.ConsumeIntegralInRange<std::size_t>(0, elements.size() - 1)];
  }

  std::uint64_t choose_integer(const Field& field) {
    const std::vector<std::uint64_t>& known = integers_[field.name()];
    return !known.empty() && !input_.ConsumeBool() ? choose_element(known) : generate_integer(input_);
  }

  std::string choose_string() {
    constexpr std::size_t kMaxSuffixSize = 12;
    const std::string prefix = strings_.empty() ? "" : choose_element(strings_);
    return input_.ConsumeBool() ? prefix + input_.ConsumeRandomLengthString(kMaxSuffixSize) : prefix;
  }

  template <typename Value>
  static void store_value(Message& message, const Field& field, Value value,
                          void (google::protobuf::Reflection::*set)(Message*, const Field*, Value) const,
                          void (google::protobuf::Reflection::*add)(Message*, const Field*, Value) const) {
    (message.GetReflection()->*(field.is_repeated() ? add : set))(&message, &field, std::move(value));
  }

  void fill_field(Message& message, const Field& field, int depth) {
    using Reflection = google::protobuf::Reflection;
    const auto store_integer = [&]<typename Value>(void (Reflection::*set)(Message*, const Field*, Value) const,
                                                   auto add) {
      store_value(message, field, static_cast<Value>(choose_integer(field)), set, add);
    };
    switch (field.cpp_type()) {
      case Field::CPPTYPE_INT32:
        return store_integer(&Reflection::SetInt32, &Reflection::AddInt32);
      case Field::CPPTYPE_INT64:
        return store_integer(&Reflection::SetInt64, &Reflection::AddInt64);
      case Field::CPPTYPE_UINT32:
        return store_integer(&Reflection::SetUInt32, &Reflection::AddUInt32);
      case Field::CPPTYPE_UINT64:
        return store_integer(&Reflection::SetUInt64, &Reflection::AddUInt64);
      case Field::CPPTYPE_ENUM:
        return store_integer(&Reflection::SetEnumValue, &Reflection::AddEnumValue);
      case Field::CPPTYPE_BOOL:
        return store_value(message, field, true, &Reflection::SetBool, &Reflection::AddBool);
      case Field::CPPTYPE_FLOAT:
        return store_value(message, field, std::bit_cast<float>(input_.ConsumeIntegral<std::uint32_t>()),
                           &Reflection::SetFloat, &Reflection::AddFloat);
      case Field::CPPTYPE_DOUBLE:
        return store_value(message, field, std::bit_cast<double>(input_.ConsumeIntegral<std::uint64_t>()),
                           &Reflection::SetDouble, &Reflection::AddDouble);
      case Field::CPPTYPE_STRING:
        return store_value(message, field, choose_string(), &Reflection::SetString, &Reflection::AddString);
      case Field::CPPTYPE_MESSAGE:
        return fill_message(field.is_repeated() ? *message.GetReflection()->AddMessage(&message, &field)
                                                : *message.GetReflection()->MutableMessage(&message, &field),
                            depth + 1);
    }
  }

  FuzzedDataProvider& input_;
  std::vector<std::string> strings_;
  std::map<std::string, std::vector<std::uint64_t>> integers_;
  std::map<const google::protobuf::Descriptor*, std::vector<std::unique_ptr<Message>>> messages_;
};

}  // namespace paldera
