#include "ptycho/formats/files/virtual_dataset.h"

#include <numeric>

#include "ptycho/formats/files/linked_file.h"
#include "ptycho/formats/files/reader_process.h"
#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {
namespace {

using Sizes = std::vector<hsize_t>;

/// A virtual dataset can name itself as a source.
constexpr int kMaximumDepth = 8;
/// A scan can have more data files than a process has descriptors.
constexpr size_t kMaximumOpenSourceCount = 64;

hsize_t multiply_sizes(std::span<const hsize_t> sizes) {
  return std::reduce(sizes.begin(), sizes.end(), hsize_t{1}, std::multiplies());
}

hssize_t count_selected(const Hdf5Handle& space) { return H5Sget_select_npoints(space.get()); }

/// A regular hyperslab whose count or block is unlimited along `axis`.
struct UnlimitedSelection {
  static std::optional<UnlimitedSelection> find(const Hdf5Handle& space) {
    if (H5Sget_select_type(space.get()) != H5S_SEL_HYPERSLABS || H5Sis_regular_hyperslab(space.get()) <= 0)
      return std::nullopt;
    const Sizes shape = get_space_shape(space);
    UnlimitedSelection selection{shape, shape, shape, shape};
    auto& [start, stride, count, block, axis] = selection;
    H5Sget_regular_hyperslab(space.get(), start.data(), stride.data(), count.data(), block.data());
    while (axis < shape.size() && count[axis] != H5S_UNLIMITED && block[axis] != H5S_UNLIMITED) ++axis;
    return axis < shape.size() ? std::optional(selection) : std::nullopt;
  }

  /// Returns the size along `axis` at which the selection has `element_count` elements.
  hsize_t compute_extent(hsize_t element_count) const {
    hsize_t slice_count = element_count;
    for (size_t index = 0; index < start.size(); ++index) {
      if (index != axis) slice_count /= std::max<hsize_t>(count[index] * block[index], 1);
    }
    if (slice_count-- == 0 || block[axis] == 0) return 0;
    return start[axis] + slice_count / block[axis] * stride[axis] + slice_count % block[axis] + 1;
  }

  Hdf5Handle select_block(const Hdf5Handle& space, hsize_t block_index) const {
    UnlimitedSelection single = *this;
    single.start[axis] += block_index * stride[axis];
    single.count[axis] = 1;
    Hdf5Handle copy(H5Scopy(space.get()));
    H5Sselect_hyperslab(copy.get(), H5S_SELECT_SET, single.start.data(), stride.data(), single.count.data(),
                        block.data());
    return copy;
  }

  Sizes start;
  Sizes stride;
  Sizes count;
  Sizes block;
  size_t axis = 0;
};

void set_shape(const Hdf5Handle& space, const Sizes& shape) {
  H5Sset_extent_simple(space.get(), static_cast<int>(shape.size()), shape.data(), nullptr);
}

/// Returns the part of the selection of `space` that lies in an array of `shape`.
Hdf5Handle clip_selection(const Hdf5Handle& space, const Sizes& shape) {
  Hdf5Handle copy(H5Scopy(space.get()));
  if (shape.empty()) return copy;
  H5Sselect_hyperslab(copy.get(), H5S_SELECT_AND, Sizes(shape.size()).data(), nullptr,
                      Sizes(shape.size(), 1).data(), shape.data());
  set_shape(copy, shape);
  return copy;
}

/// The selections of `from` and `to` correspond element by element. Returns the part of `to` that corresponds
/// to the intersection of `from` and `part`.
Hdf5Handle project_selection(const Hdf5Handle& from, const Hdf5Handle& to, const Hdf5Handle& part) {
  if (H5Sget_simple_extent_ndims(from.get()) == 0) return Hdf5Handle(H5Scopy(to.get()));
  return Hdf5Handle(H5Sselect_project_intersection(from.get(), to.get(), part.get()));
}

std::pair<Sizes, Sizes> get_bounds(const Hdf5Handle& space) {
  std::pair<Sizes, Sizes> bounds(Sizes(H5S_MAX_RANK), Sizes(H5S_MAX_RANK));
  H5Sget_select_bounds(space.get(), bounds.first.data(), bounds.second.data());
  return bounds;
}

/// Replaces "%b" with `block_index`, and "%%" with "%".
std::string format_source_name(std::string name, hsize_t block_index) {
  for (size_t index = 0; (index = name.find('%', index)) != std::string::npos; ++index)
    name.replace(index, 2, name[index + 1] == 'b' ? std::to_string(block_index) : "%");
  return name;
}

}  // namespace

Result<std::shared_ptr<VirtualDataset>> VirtualDataset::open(const Hdf5Handle& properties,
                                                             const std::filesystem::path& file_path,
                                                             int depth) {
  if (depth == kMaximumDepth) return make_input_error("more than {} virtual datasets are nested", depth);
  auto dataset = std::make_shared<VirtualDataset>();
  dataset->depth_ = depth;
  size_t mapping_count = 0;
  H5Pget_virtual_count(properties.get(), &mapping_count);
  dataset->shape_ =
      mapping_count == 0 ? Sizes{0} : get_space_shape(Hdf5Handle(H5Pget_virtual_vspace(properties.get(), 0)));
  for (size_t index = 0; index < mapping_count; ++index)
    LOCKSTEP_RETURN_IF_ERROR(dataset->add_mapping(properties, index, file_path));
  for (const Selections& selections : dataset->selections_) {
    if (selections.in_dataset.is_valid()) set_shape(selections.in_dataset, dataset->shape_);
  }
  return dataset;
}

Status VirtualDataset::add_mapping(const Hdf5Handle& properties, size_t index,
                                   const std::filesystem::path& file_path) {
  const std::string file_pattern = read_hdf5_name(H5Pget_virtual_filename, properties.get(), index);
  const std::string dataset_pattern = read_hdf5_name(H5Pget_virtual_dsetname, properties.get(), index);
  const Hdf5Handle space(H5Pget_virtual_vspace(properties.get(), index));
  if (get_space_shape(space).size() != shape_.size()) return make_input_error("mapping {} is corrupt", index);
  const std::optional<UnlimitedSelection> unlimited = UnlimitedSelection::find(space);
  const std::string patterns = file_pattern + dataset_pattern;
  const bool is_numbered = unlimited && format_source_name(patterns, 0) != format_source_name(patterns, 1);
  for (hsize_t block_index = 0; block_index == 0 || is_numbered; ++block_index) {
    restart_processor_time_limit();
    const std::string name = format_source_name(file_pattern, block_index);
    const auto path = name == "." ? file_path : find_linked_file(file_path, name);
    const VirtualSource source{.file_path = path.value_or(file_path.parent_path() / name),
                               .dataset_path = format_source_name(dataset_pattern, block_index),
                               .is_absent = !path};
    if (is_numbered) {  // The dataset ends with the last source that exists.
      if (!path) break;
      LOCKSTEP_ASSIGN_OR_RETURN(const Hdf5Reader file, Hdf5Reader::open(*path));
      LOCKSTEP_ASSIGN_OR_RETURN(const bool exists, file.has_link(source.dataset_path));
      if (!exists) break;
    }
    const Status status = add_source(
        source, {is_numbered ? unlimited->select_block(space, block_index) : Hdf5Handle(H5Scopy(space.get())),
                 Hdf5Handle(H5Pget_virtual_srcspace(properties.get(), index))});
    if (!status.ok()) return status.with_context(fmt::format("the source {}", source.file_path.native()));
  }
  return {};
}

Status VirtualDataset::add_source(VirtualSource source, Selections selections) {
  auto& [in_dataset, in_source] = selections;
  std::tie(source.first_coordinates, source.last_coordinates) = get_bounds(in_dataset);
  VirtualSource& added = sources_.emplace_back(std::move(source));
  selections_.emplace_back();
  if (added.is_absent) return {};
  LOCKSTEP_ASSIGN_OR_RETURN(const Hdf5Dataset dataset, open_source(added));
  if (dataset.is_empty()) return {};
  const Sizes shape(dataset.get_shape().begin(), dataset.get_shape().end());
  const Status mismatch = make_input_error("the shape of {} does not fit its mapping", added.dataset_path);
  if (H5Sget_select_type(in_source.get()) == H5S_SEL_ALL) {
    Sizes planned_shape = shape;
    if (!shape.empty())
      planned_shape[0] = count_selected(in_dataset) / multiply_sizes(std::span(shape).subspan(1));
    in_source = Hdf5Handle(H5Screate_simple(static_cast<int>(shape.size()), planned_shape.data(), nullptr));
  }
  if (get_space_shape(in_source).size() != shape.size()) return mismatch;
  Hdf5Handle recorded = clip_selection(in_source, shape);
  const hssize_t recorded_count = count_selected(recorded);
  if (recorded_count <= 0) return {};
  if (const auto unlimited = UnlimitedSelection::find(in_dataset)) {
    Sizes extent = shape_;
    extent[unlimited->axis] = unlimited->compute_extent(recorded_count);
    in_dataset = clip_selection(in_dataset, extent);
  } else if (count_selected(in_source) != count_selected(in_dataset)) {
    return mismatch;
  } else if (recorded_count < count_selected(in_source)) {
    in_dataset = project_selection(in_source, in_dataset, recorded);
  }
  if (count_selected(in_dataset) != recorded_count) return mismatch;
  in_source = std::move(recorded);
  std::tie(added.first_coordinates, added.last_coordinates) = get_bounds(in_dataset);
  for (size_t axis = 0; axis < shape_.size(); ++axis)
    shape_[axis] = std::max(shape_[axis], added.last_coordinates[axis] + 1);
  added.element_count = recorded_count;
  if (added.element_count == multiply_sizes(shape)) added.whole_shape = dataset.get_shape();
  selections_.back() = std::move(selections);
  return {};
}

Result<Hdf5Dataset> VirtualDataset::open_source(const VirtualSource& source) const {
  return open_virtual_source(source, depth_ + 1);
}

Status VirtualDataset::read_selection(const Hdf5Handle& type, const Hdf5Handle& memory_space,
                                      const Hdf5Handle& file_space, void* values) {
  const auto [first, last] = get_bounds(file_space);
  for (size_t index = 0; index < sources_.size(); ++index) {
    const VirtualSource& source = sources_[index];
    if (source.element_count == 0 || source.first_coordinates[0] > last[0] ||
        source.last_coordinates[0] < first[0])
      continue;
    const auto& [in_dataset, in_source] = selections_[index];
    const Hdf5Handle source_space = project_selection(in_dataset, in_source, file_space);
    if (count_selected(source_space) == 0) continue;
    if (!open_sources_.contains(index)) {
      if (open_sources_.size() == kMaximumOpenSourceCount) open_sources_.clear();
      LOCKSTEP_ASSIGN_OR_RETURN(Hdf5Dataset dataset, open_source(source));
      open_sources_.emplace(index, std::move(dataset));
    }
    const Status status = open_sources_.at(index).read_selection(
        type, project_selection(file_space, memory_space, in_dataset), source_space, values);
    if (!status.ok()) return status.with_context(source.file_path.native());
  }
  return {};
}

}  // namespace lockstep::ptycho
