#include "storage/format/fingerprint.h"

namespace lockstep {
namespace {

// The output function of SplitMix64.
uint64_t mix_bits(uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace

Fingerprint combine_fingerprints(Fingerprint first, Fingerprint second) {
  return mix_bits(mix_bits(first) + second);
}

Fingerprint extend_fingerprint(Fingerprint preceding, const proto::Part& part) {
  if (part.has_section_table()) return part.section_table().fingerprint();
  Fingerprint fingerprint = preceding;
  for (int index = 0; index < part.section_keys_size(); ++index) {
    fingerprint = combine_fingerprints(fingerprint, part.section_keys(index));
    fingerprint = combine_fingerprints(fingerprint, part.section_sizes_bytes(index));
    fingerprint = combine_fingerprints(fingerprint, part.section_crc32cs(index));
  }
  for (const uint64_t hash : part.content_hashes()) fingerprint = combine_fingerprints(fingerprint, hash);
  return fingerprint;
}

Fingerprint compute_fingerprint(const proto::Manifest& manifest) {
  Fingerprint fingerprint = 0;
  for (const proto::Part& part : manifest.parts()) fingerprint = extend_fingerprint(fingerprint, part);
  return fingerprint;
}

}  // namespace lockstep
