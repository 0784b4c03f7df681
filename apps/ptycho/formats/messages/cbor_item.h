// A CBOR document whose strings refer to the encoded bytes. libcbor's own items would copy every frame.
#pragma once

#include <vector>

#include "lockstep/status.h"
#include "lockstep/types.h"

namespace lockstep::ptycho {

struct CborItem {
  enum class Kind { kOther, kNull, kUnsigned, kNumber, kBoolean, kBytes, kText, kArray, kMap, kTag };

  /// Each accessor returns a kOther item, or nothing, if this item has another kind or lacks the element.
  const CborItem& get_field(std::string_view key) const;
  const CborItem& get_element(size_t index) const;
  const CborItem& get_tagged_item(uint64_t tag) const;
  std::optional<uint64_t> get_unsigned() const;
  std::optional<double> get_number() const;
  std::string_view get_text() const;

  Kind kind = Kind::kOther;
  /// Of kUnsigned, kBoolean and kTag. If a kNumber is a negative int64_t, this is its magnitude.
  uint64_t integer = 0;
  double number = 0;               ///< Of kNumber.
  ByteSpan bytes;                  ///< Of kBytes and kText.
  std::vector<CborItem> children;  ///< In a map, keys and values alternate.
};

/// Parses exactly one item. A string that is split into chunks becomes a kOther item.
Result<CborItem> parse_cbor(ByteSpan bytes);

}  // namespace lockstep::ptycho
