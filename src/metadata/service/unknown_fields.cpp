#include "metadata/service/unknown_fields.h"

#include <google/protobuf/unknown_field_set.h>

#include <map>
#include <vector>

namespace paldera::metadata {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// The fields of one type of message that can hold other messages.
class MessageFields {
 public:
  using Registry = std::map<const Descriptor*, MessageFields>;

  static const MessageFields& register_type(const Descriptor* descriptor, Registry& registry) {
    const auto [position, is_new] = registry.try_emplace(descriptor);
    MessageFields& type = position->second;
    if (!is_new) return type;
    type.field_types_.resize(descriptor->field_count());
    for (int index = 0; index < descriptor->field_count(); ++index) {
      const FieldDescriptor* const field = descriptor->field(index);
      if (field->message_type() == nullptr) continue;
      type.field_types_[index] = &register_type(field->message_type(), registry);
      if (field->real_containing_oneof() == nullptr) type.fields_.push_back(field);
    }
    type.descriptor_ = descriptor;
    return type;
  }

  bool has_unknown_fields(const Message& message) const {
    const google::protobuf::Reflection& reflection = *message.GetReflection();
    if (!reflection.GetUnknownFields(message).empty()) return true;
    for (int index = 0; index < descriptor_->real_oneof_decl_count(); ++index) {
      const FieldDescriptor* const field = reflection.GetOneofFieldDescriptor(message, descriptor_->oneof_decl(index));
      const MessageFields* const type = field != nullptr ? field_types_[field->index()] : nullptr;
      if (type != nullptr && type->has_unknown_fields(reflection.GetMessage(message, field))) return true;
    }
    for (const FieldDescriptor* const field : fields_) {
      const MessageFields& type = *field_types_[field->index()];
      if (field->is_repeated()) {
        for (int index = reflection.FieldSize(message, field); index-- > 0;) {
          if (type.has_unknown_fields(reflection.GetRepeatedMessage(message, field, index))) return true;
        }
      } else if (reflection.HasField(message, field) &&
                 type.has_unknown_fields(reflection.GetMessage(message, field))) {
        return true;
      }
    }
    return false;
  }

 private:
  const Descriptor* descriptor_ = nullptr;
  std::vector<const FieldDescriptor*> fields_;     // Those outside a oneof.
  std::vector<const MessageFields*> field_types_;  // By the index of any field. Null for a scalar.
};

}  // namespace

void discard_unknown_fields(pb::Mutation& mutation) {
  static MessageFields::Registry registry;
  static const MessageFields& type = MessageFields::register_type(pb::Mutation::descriptor(), registry);
  if (type.has_unknown_fields(mutation)) mutation.DiscardUnknownFields();
}

}  // namespace paldera::metadata
