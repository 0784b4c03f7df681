#include "ptycho/solver/live/object_canvas.h"

#include <numeric>

#include "ptycho/records/serialization.h"
#include "ptycho/solver/rounds/preconditioners.h"

namespace lockstep::ptycho {
namespace {

constexpr int64_t kTileSide = CanvasTiling::kTileSide;

enum class UpdateKind : uint8_t { kValues, kTerms };

struct PixelTerms {
  int32_t real = 0;
  int32_t imaginary = 0;
  int32_t weight = 0;
};

Rectangle move_area(Rectangle area, int64_t row_offset, int64_t column_offset) {
  return {area.row + row_offset, area.column + column_offset, area.row_count, area.column_count};
}

/// Calls `visit(index in the area, index in its tile)` for each pixel of `area`, which lies within one tile.
template <typename Visitor>
void visit_tile_pixels(const Rectangle& area, Visitor visit) {
  size_t index = 0;
  for (int64_t row = area.row; row < area.end_row(); ++row) {
    const size_t first_index = row % kTileSide * kTileSide + area.column % kTileSide;
    for (int64_t column = 0; column < area.column_count; ++column) visit(index++, first_index + column);
  }
}

/// Calls `visit(index in the area, index of the real part, index of the weight)` for each pixel of `area`.
template <typename Visitor>
void visit_region_pixels(const ObjectRegion& region, const Rectangle& area, Visitor visit) {
  size_t index = 0;
  for (int64_t row = area.row; row < area.end_row(); ++row) {
    const size_t row_index = (row - region.bounds.row) * region.stride;
    for (int64_t column = area.column - region.bounds.column;
         column < area.end_column() - region.bounds.column; ++column)
      visit(index++, 2 * row_index + column, row_index + column);
  }
}

/// One message for each node.
class NodeMessages {
 public:
  explicit NodeMessages(Communicator& nodes) : nodes_(nodes), messages_(nodes.rank_count()) {
    for (std::string& message : messages_) writers_.emplace_back(message);
  }

  FieldWriter& get_writer(uint32_t node_index) { return writers_[node_index]; }

  /// Collective. Returns the message from each node.
  Result<std::vector<std::string>> exchange_messages() {
    std::vector<uint64_t> sizes;
    std::string sent;
    for (std::string& message : messages_) {
      // Most pairs of nodes have only the version byte, which is not worth a packet.
      sizes.push_back(message.size() > 1 ? message.size() : 0);
      sent.append(message, 0, sizes.back());
    }
    std::vector<uint64_t> received_sizes(sizes.size());
    LOCKSTEP_RETURN_IF_ERROR(nodes_.all_to_all<uint64_t>(sizes, received_sizes));
    std::string received(std::reduce(received_sizes.begin(), received_sizes.end()), '\0');
    LOCKSTEP_RETURN_IF_ERROR(nodes_.all_to_all_v<char>(sent, sizes, received, received_sizes));
    std::vector<std::string> messages;
    size_t offset = 0;
    for (const uint64_t size : received_sizes)
      messages.push_back(received.substr(std::exchange(offset, offset + size), size));
    return messages;
  }

 private:
  Communicator& nodes_;
  std::vector<std::string> messages_;
  std::vector<FieldWriter> writers_;
};

}  // namespace

std::vector<uint32_t> CanvasTiling::list_tiles(const Rectangle& area) const {
  const Rectangle inside = bounds_.intersect(area);
  std::vector<uint32_t> indices;
  if (inside.is_empty()) return indices;
  for (int64_t row = inside.row / kTileSide; row * kTileSide < inside.end_row(); ++row) {
    for (int64_t column = inside.column / kTileSide; column * kTileSide < inside.end_column(); ++column)
      indices.push_back(static_cast<uint32_t>(row * tiles_per_row_ + column));
  }
  return indices;
}

uint32_t ObjectCanvas::get_home_node(uint32_t tile_index) const {
  // Fibonacci hashing spreads a row of tiles, and also a column, over all nodes.
  return static_cast<uint32_t>(uint64_t{tile_index * 0x9E37'79B9U} * nodes_->rank_count() >> 32);
}

Status ObjectCanvas::load_window(const NodeState& state, const Rectangle& offset) {
  const Rectangle own_area = move_area(state.region.area, offset.row, offset.column);
  std::vector<Rectangle> areas(nodes_->rank_count());
  LOCKSTEP_RETURN_IF_ERROR(
      nodes_->allgather<std::byte>(encode_value(own_area), std::as_writable_bytes(std::span(areas))));
  NodeMessages outgoing(*nodes_);
  std::vector<Pixel> pixels;
  for (const auto& entry : tiles_) {
    for (uint32_t node = 0; node < areas.size(); ++node) {
      const Rectangle area = areas[node].intersect(tiling_.get_tile_area(entry.first));
      if (area.is_empty()) continue;
      pixels.resize(area.row_count * area.column_count);
      visit_tile_pixels(area,
                        [&](size_t index, size_t tile_index) { pixels[index] = entry.second[tile_index]; });
      outgoing.get_writer(node).write_values(area);
      outgoing.get_writer(node).write_array(pixels);
    }
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<std::string> messages, outgoing.exchange_messages());
  const size_t stride = state.region.stride;
  for (const std::string& message : messages) {
    for (FieldReader reader(to_bytes(message)); !reader.get_remaining_bytes().empty();) {
      Rectangle area;
      reader.read_values(area);
      reader.read_array(pixels);
      LOCKSTEP_RETURN_IF_ERROR(reader.get_status("canvas message"));
      visit_region_pixels(state.region, move_area(area, -offset.row, -offset.column),
                          [&](size_t index, size_t real_index, size_t weight_index) {
                            const Pixel& pixel = pixels[index];
                            state.object[real_index] = pixel.value.real();
                            state.object[real_index + stride] = pixel.value.imag();
                            state.object_prior.offsets[real_index] = pixel.prior_offset.real();
                            state.object_prior.offsets[real_index + stride] = pixel.prior_offset.imag();
                            state.object_prior.weights[weight_index] = pixel.prior_weight;
                          });
    }
  }
  return {};
}

Status ObjectCanvas::store_window(const NodeState& state, const Rectangle& offset,
                                  std::span<const Rectangle> patches, const RetiredTerms& terms,
                                  uint64_t first_frame_index) {
  NodeMessages outgoing(*nodes_);
  const auto send_pixels = [&]<typename Value>(UpdateKind kind, const Rectangle& patch,
                                               std::vector<Value>& values, auto get_value) {
    const Rectangle scan_patch = move_area(patch, offset.row, offset.column);
    for (const uint32_t tile_index : tiling_.list_tiles(scan_patch)) {
      // A patch ends on the window's own tile grid, which can lie beyond its frames.
      if (end_frame_indices_[tile_index] <= first_frame_index) continue;
      const Rectangle area = scan_patch.intersect(tiling_.get_tile_area(tile_index));
      values.resize(area.row_count * area.column_count);
      visit_region_pixels(state.region, move_area(area, -offset.row, -offset.column),
                          [&](size_t index, size_t real_index, size_t weight_index) {
                            values[index] = get_value(real_index, weight_index);
                          });
      FieldWriter& writer = outgoing.get_writer(get_home_node(tile_index));
      writer.write_values(kind, tile_index, area);
      writer.write_array(values);
    }
  };
  const size_t stride = state.region.stride;
  std::vector<Complex> values;
  for (const Rectangle& patch : patches) {
    send_pixels(UpdateKind::kValues, patch, values, [&](size_t index, size_t) {
      return Complex(state.object[index], state.object[index + stride]);
    });
  }
  std::vector<PixelTerms> pixel_terms;
  for (const Rectangle& patch : state.region.patches) {
    send_pixels(UpdateKind::kTerms, patch.intersect(terms.area), pixel_terms,
                [&](size_t index, size_t weight_index) {
                  return PixelTerms{terms.gradient[index], terms.gradient[index + stride],
                                    terms.weights[weight_index]};
                });
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<std::string> messages, outgoing.exchange_messages());
  return apply_updates(messages, terms);
}

Status ObjectCanvas::apply_updates(std::span<const std::string> messages, const RetiredTerms& terms) {
  // The nodes' terms are added as integers, so that the prior does not depend on the layout.
  std::map<uint32_t, std::array<PixelTerms, std::tuple_size_v<Tile>>> sums_by_tile;
  std::vector<Complex> values;
  std::vector<PixelTerms> pixel_terms;
  for (const std::string& message : messages) {
    for (FieldReader reader(to_bytes(message)); !reader.get_remaining_bytes().empty();) {
      UpdateKind kind{};
      uint32_t tile_index = 0;
      Rectangle area;
      reader.read_values(kind, tile_index, area);
      kind == UpdateKind::kValues ? reader.read_array(values) : reader.read_array(pixel_terms);
      LOCKSTEP_RETURN_IF_ERROR(reader.get_status("canvas message"));
      if (kind == UpdateKind::kValues) {
        Tile& tile = tiles_[tile_index];
        visit_tile_pixels(area,
                          [&](size_t index, size_t pixel_index) { tile[pixel_index].value = values[index]; });
        continue;
      }
      auto& sums = sums_by_tile[tile_index];
      visit_tile_pixels(area, [&](size_t index, size_t pixel_index) {
        sums[pixel_index].real += pixel_terms[index].real;
        sums[pixel_index].imaginary += pixel_terms[index].imaginary;
        sums[pixel_index].weight += pixel_terms[index].weight;
      });
    }
  }
  for (const auto& [tile_index, sums] : sums_by_tile) {
    Tile& tile = tiles_[tile_index];
    for (size_t index = 0; index < tile.size(); ++index) {
      Pixel& pixel = tile[index];
      const float weight = static_cast<float>(sums[index].weight) / terms.weight_scale;
      const Complex gradient(static_cast<float>(sums[index].real), static_cast<float>(sums[index].imaginary));
      pixel.prior_offset += gradient / terms.gradient_scale + kObjectPriorStiffness * weight * pixel.value;
      pixel.prior_weight += weight;
    }
  }
  return {};
}

Status ObjectCanvas::write_final_tiles(Gang& gang, uint64_t frame_index) {
  std::vector<Complex> values;
  for (auto entry = tiles_.begin(); entry != tiles_.end();) {
    if (end_frame_indices_[entry->first] > frame_index) {
      ++entry;
      continue;
    }
    const Rectangle area = tiling_.get_tile_area(entry->first);
    values.resize(area.row_count * area.column_count);
    visit_tile_pixels(
        area, [&](size_t index, size_t pixel_index) { values[index] = entry->second[pixel_index].value; });
    LOCKSTEP_RETURN_IF_ERROR(
        gang.write_record(to_bytes(encode_object_patch_record(tiling_.get_object_shape(), area, values))));
    entry = tiles_.erase(entry);
  }
  return {};
}

Result<std::vector<uint32_t>> ObjectCanvas::gather_tile_indices() {
  std::vector<uint32_t> own_indices;
  for (const auto& [tile_index, tile] : tiles_) own_indices.push_back(tile_index);
  const uint64_t own_count = own_indices.size();
  std::vector<uint64_t> counts(nodes_->rank_count());
  LOCKSTEP_RETURN_IF_ERROR(nodes_->allgather<uint64_t>({&own_count, 1}, counts));
  std::vector<uint32_t> indices(std::reduce(counts.begin(), counts.end()));
  LOCKSTEP_RETURN_IF_ERROR(nodes_->allgather_v<uint32_t>(own_indices, indices, counts));
  return indices;
}

RegionArray ObjectCanvas::describe_array(uint64_t tile_count) {
  static constexpr Pixel kFillValue{};
  return {.row_count = static_cast<int64_t>(tile_count) * kTileSide,
          .column_count = kTileSide,
          .tile_size = kTileSide,
          .fill_value = encode_value(kFillValue),
          .stored_tile_count = tile_count};
}

std::vector<ArrayPatch> ObjectCanvas::describe_patches(std::span<const uint32_t> tile_indices) {
  std::vector<ArrayPatch> patches;
  for (int64_t index = 0; index < std::ssize(tile_indices); ++index) {
    if (get_home_node(tile_indices[index]) != nodes_->rank()) continue;
    patches.push_back({{index * kTileSide, 0, kTileSide, kTileSide},
                       tiles_[tile_indices[index]].data(),
                       kTileSide * sizeof(Pixel)});
  }
  return patches;
}

}  // namespace lockstep::ptycho
