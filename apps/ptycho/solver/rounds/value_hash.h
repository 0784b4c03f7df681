// Checksums that run at the speed of the cache, for the cross-checks.
#pragma once

#include <cstdint>
#include <span>

namespace lockstep::ptycho {

/// Returns the sum of `values` modulo 2^32, which commutes with a sum over the nodes.
uint32_t compute_checksum(std::span<const int32_t> values);
/// The same for `row_count` rows, which begin `stride` values apart with `first_row`.
uint32_t compute_checksum(std::span<const int32_t> first_row, size_t row_count, size_t stride);

/// Sets `checksum`, which is one of `values`, so that their compute_checksum is 0. Then so is that of their
/// sum over the nodes.
void seal_values(std::span<const int32_t> values, int32_t& checksum);

/// Returns a hash of `hash` and `bytes`, which consist of 32-bit values. Any one changed value changes it.
uint32_t extend_hash(uint32_t hash, std::span<const std::byte> bytes);

}  // namespace lockstep::ptycho
