// lockstep/work_loop.h, in which every rank counts as a node.
#include <pybind11/numpy.h>

#include "bindings.h"
#include "lockstep/work_loop.h"

namespace lockstep::python {
namespace {

using Areas = py::array_t<int64_t, py::array::c_style | py::array::forcecast>;

/// An element of `groups` is an item count and its holders. A row of `item_areas` is a Rectangle.
WorkLoop create_loop(Communicator& communicator, std::pair<int64_t, int64_t> shape,
                     const std::vector<std::pair<uint32_t, std::vector<uint32_t>>>& groups,
                     const Areas& item_areas, size_t dense_count) {
  SharedItems items{.row_count = shape.first, .column_count = shape.second, .dense_count = dense_count};
  for (const auto& [item_count, holders] : groups) {
    WorkGroup& group =
        items.groups.emplace_back(WorkGroup{item_count, static_cast<uint32_t>(holders.size())});
    std::copy_n(holders.begin(), std::min(holders.size(), kMaximumHolderCount), group.holders.begin());
  }
  const auto* areas = reinterpret_cast<const Rectangle*>(item_areas.data());
  items.item_areas.assign(areas, areas + item_areas.size() / 4);
  return call_without_gil([&] { return WorkLoop::create(communicator, items, Granularity::kRank); });
}

/// The arrays refer to the memory of `owner`.
std::vector<py::array> get_arrays(const py::object& owner) {
  auto& loop = owner.cast<WorkLoop&>();
  std::vector<py::array> arrays;
  for (const std::span<int32_t> values :
       {loop.get_region_terms(), loop.get_region_sums(), loop.get_dense_terms(), loop.get_dense_sums()}) {
    // The stride is explicit for the reason given at get_item_size.
    arrays.push_back(
        py::array_t<int32_t>({std::ssize(values)}, {py::ssize_t{sizeof(int32_t)}}, values.data(), owner));
  }
  return arrays;
}

}  // namespace

void bind_shared_work(py::module_& module) {
  py::class_<WorkLoop>(module, "WorkLoop")
      .def(py::init(&create_loop))
      .def("get_held_items",
           [](const WorkLoop& loop) {
             return std::vector(loop.get_held_items().begin(), loop.get_held_items().end());
           })
      .def("get_area",
           [](const WorkLoop& loop) {
             const Rectangle& area = loop.get_area();
             return std::tuple(area.row, area.column, area.row_count, area.column_count);
           })
      .def("get_arrays", get_arrays)
      .def("take_item", wrap_method(&WorkLoop::take_item));
}

}  // namespace lockstep::python
