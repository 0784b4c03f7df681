#include "ptycho/formats/messages/cbor_item.h"

#include <cbor.h>

#include <utility>

#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {
namespace {

using Kind = CborItem::Kind;

constexpr size_t kMaximumDepth = 64;
constexpr size_t kMaximumItemCount = 1 << 20;

const CborItem kAbsentItem;

/// The head of one item, as libcbor's streaming decoder reports it.
struct Token {
  CborItem item;
  std::optional<uint64_t> length = 0;  ///< Of a container. Empty if a break ends it.
  bool is_break = false;
};

Token& get_token(void* context) { return *static_cast<Token*>(context); }

template <Kind kKind>
void set_string(void* context, cbor_data data, auto size) {
  get_token(context).item = {.kind = kKind, .bytes = std::as_bytes(std::span(data, size))};
}

template <Kind kKind>
void set_container(void* context, auto length) {
  get_token(context) = {.item = {.kind = kKind}, .length = length};
}

template <Kind kKind>
void set_indefinite_container(void* context) {
  set_container<kKind>(context, std::nullopt);
}

void set_unsigned(void* context, auto value) {
  get_token(context).item = {.kind = Kind::kUnsigned, .integer = value};
}
void set_number(void* context, auto value) {
  get_token(context).item = {.kind = Kind::kNumber, .number = value};
}
void set_negative(void* context, auto value) {
  set_number(context, -1 - static_cast<double>(value));
  if (std::in_range<int64_t>(value)) get_token(context).item.integer = uint64_t{value} + 1;
}
void set_tag(void* context, uint64_t tag) {
  get_token(context) = {.item = {.kind = Kind::kTag, .integer = tag}, .length = 1};
}

cbor_callbacks make_callbacks() {
  cbor_callbacks callbacks = cbor_empty_callbacks;
  callbacks.uint8 = set_unsigned;
  callbacks.uint16 = set_unsigned;
  callbacks.uint32 = set_unsigned;
  callbacks.uint64 = set_unsigned;
  callbacks.negint8 = set_negative;
  callbacks.negint16 = set_negative;
  callbacks.negint32 = set_negative;
  callbacks.negint64 = set_negative;
  callbacks.float2 = callbacks.float4 = set_number;
  callbacks.float8 = set_number;
  callbacks.byte_string = set_string<Kind::kBytes>;
  callbacks.string = set_string<Kind::kText>;
  callbacks.byte_string_start = callbacks.string_start = set_indefinite_container<Kind::kOther>;
  callbacks.array_start = set_container<Kind::kArray>;
  callbacks.indef_array_start = set_indefinite_container<Kind::kArray>;
  callbacks.map_start = set_container<Kind::kMap>;
  callbacks.indef_map_start = set_indefinite_container<Kind::kMap>;
  callbacks.null = [](void* context) { get_token(context).item = {.kind = Kind::kNull}; };
  callbacks.boolean = [](void* context, bool value) {
    get_token(context).item = {.kind = Kind::kBoolean, .integer = value};
  };
  callbacks.tag = set_tag;
  callbacks.indef_break = [](void* context) { get_token(context).is_break = true; };
  return callbacks;
}

class CborParser {
 public:
  explicit CborParser(ByteSpan bytes) : bytes_(bytes) {}

  Result<CborItem> parse_document() {
    Token document{.length = 1};
    LOCKSTEP_RETURN_IF_ERROR(parse_children(document, 0));
    if (offset_ < bytes_.size())
      return make_input_error("{} bytes follow the CBOR item", bytes_.size() - offset_);
    return std::move(document.item.children.front());
  }

 private:
  Result<Token> read_token() {
    static const cbor_callbacks kCallbacks = make_callbacks();
    if (++item_count_ > kMaximumItemCount)
      return make_input_error("the CBOR has more than {} items", kMaximumItemCount);
    Token token;
    const ByteSpan input = bytes_.subspan(offset_);
    cbor_decoder_result result{.status = CBOR_DECODER_NEDATA};
    if (!input.empty()) {
      result =
          cbor_stream_decode(reinterpret_cast<cbor_data>(input.data()), input.size(), &kCallbacks, &token);
    }
    if (result.status == CBOR_DECODER_ERROR)
      return make_input_error("the CBOR is malformed at byte {}", offset_);
    if (result.status != CBOR_DECODER_FINISHED || token.item.bytes.size() > input.size()) {
      return make_input_error("the CBOR is truncated after {} bytes", bytes_.size());
    }
    offset_ += result.read;
    return token;
  }

  Status parse_children(Token& parent, size_t depth) {
    if (depth > kMaximumDepth)
      return make_input_error("the CBOR is nested more than {} levels deep", kMaximumDepth);
    std::vector<CborItem>& children = parent.item.children;
    const size_t children_per_entry = parent.item.kind == Kind::kMap ? 2 : 1;
    while (!parent.length || children.size() / children_per_entry < *parent.length) {
      LOCKSTEP_ASSIGN_OR_RETURN(Token child, read_token());
      if (child.is_break) {
        if (!parent.length && children.size() % children_per_entry == 0) break;
        return make_input_error("the CBOR has an unexpected break at byte {}", offset_ - 1);
      }
      LOCKSTEP_RETURN_IF_ERROR(parse_children(child, depth + 1));
      children.push_back(std::move(child.item));
    }
    return {};
  }

  ByteSpan bytes_;
  size_t offset_ = 0;
  size_t item_count_ = 0;
};

}  // namespace

const CborItem& CborItem::get_field(std::string_view key) const {
  for (size_t index = 0; kind == Kind::kMap && index < children.size(); index += 2) {
    if (children[index].get_text() == key) return children[index + 1];
  }
  return kAbsentItem;
}

const CborItem& CborItem::get_element(size_t index) const {
  return kind == Kind::kArray && index < children.size() ? children[index] : kAbsentItem;
}

const CborItem& CborItem::get_tagged_item(uint64_t tag) const {
  return kind == Kind::kTag && integer == tag ? children.front() : kAbsentItem;
}

std::optional<uint64_t> CborItem::get_unsigned() const {
  return kind == Kind::kUnsigned ? std::optional(integer) : std::nullopt;
}

std::optional<double> CborItem::get_number() const {
  return kind == Kind::kNumber ? std::optional(number) : std::optional<double>(get_unsigned());
}

std::string_view CborItem::get_text() const { return kind == Kind::kText ? to_string_view(bytes) : ""; }

Result<CborItem> parse_cbor(ByteSpan bytes) { return CborParser(bytes).parse_document(); }

}  // namespace lockstep::ptycho
