#include "ptycho/formats/messages/pandabox_header.h"

#include <expat.h>

#include <charconv>
#include <cstring>
#include <map>

#include "ptycho/formats/input_error.h"
#include "ptycho/formats/messages/position_samples.h"
#include "ptycho/formats/units.h"

namespace lockstep::ptycho {
namespace {

struct XmlElement {
  std::string tag;
  std::map<std::string, std::string> attributes;

  std::string get_attribute(const std::string& name) const {
    return attributes.contains(name) ? attributes.at(name) : "";
  }

  /// Leaves `value` unchanged if the attribute is absent.
  Status parse_attribute(const std::string& name, auto& value) const {
    const std::string text = get_attribute(name);
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
    if (text.empty() || (error == std::errc() && *end == '\0')) return {};
    return make_input_error("{} is {}, expected a number", name, quote_input(text));
  }
};

/// Returns all elements in document order.
Result<std::vector<XmlElement>> parse_xml(std::string_view xml) {
  std::vector<XmlElement> elements;
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser(XML_ParserCreate(nullptr),
                                                                            XML_ParserFree);
  XML_SetUserData(parser.get(), &elements);
  XML_SetStartElementHandler(parser.get(), [](void* context, const char* tag, const char** attributes) {
    XmlElement element{tag};
    for (; *attributes != nullptr; attributes += 2) element.attributes[attributes[0]] = attributes[1];
    static_cast<std::vector<XmlElement>*>(context)->push_back(std::move(element));
  });
  if (XML_Parse(parser.get(), xml.data(), static_cast<int>(xml.size()), XML_TRUE) != XML_STATUS_OK) {
    return make_input_error("the header is not XML: {}", XML_ErrorString(XML_GetErrorCode(parser.get())));
  }
  return elements;
}

template <typename Value>
double read_value(const char* bytes) {
  Value value;
  std::memcpy(&value, bytes, sizeof(value));
  return static_cast<double>(value);
}

class SampleLayout {
 public:
  Status add_column(const XmlElement& element) {
    const std::string type = element.get_attribute("type");
    if (type == "int32") return add_typed_column<int32_t>(element);
    if (type == "uint32") return add_typed_column<uint32_t>(element);
    if (type == "int64") return add_typed_column<int64_t>(element);
    if (type == "double") return add_typed_column<double>(element);
    return make_input_error("a field has type {}, expected int32, uint32, int64 or double",
                            quote_input(type));
  }

  size_t get_size_bytes() const { return size_bytes_; }

  Result<PandaboxAxis> make_axis(std::string_view channel, bool is_scaled,
                                 std::optional<double> metres_per_unit) const {
    LOCKSTEP_ASSIGN_OR_RETURN(const Column column, find_column(channel));
    PandaboxAxis axis{.field = column.field, .metres_per_unit = metres_per_unit.value_or(1)};
    if (const std::string units = column.element->get_attribute("units");
        !metres_per_unit && !units.empty()) {
      LOCKSTEP_ASSIGN_OR_RETURN(axis.metres_per_unit, parse_length_unit(units));
    }
    if (is_scaled) return axis;
    LOCKSTEP_RETURN_IF_ERROR(column.element->parse_attribute("scale", axis.scale));
    LOCKSTEP_RETURN_IF_ERROR(column.element->parse_attribute("offset", axis.offset));
    if (column.element->get_attribute("capture") == "Mean") {
      LOCKSTEP_ASSIGN_OR_RETURN(const Column gate_duration, find_column("PCAP.GATE_DURATION"));
      axis.gate_duration = gate_duration.field;
    }
    return axis;
  }

 private:
  struct Column {
    const XmlElement* element;
    PandaboxField field;
  };

  template <typename Value>
  Status add_typed_column(const XmlElement& element) {
    columns_.push_back({&element, {read_value<Value>, size_bytes_}});
    size_bytes_ += sizeof(Value);
    return {};
  }

  /// `channel` is NAME.CAPTURE, or NAME if only one column has that name.
  Result<Column> find_column(std::string_view channel) const {
    std::vector<Column> matches;
    std::vector<std::string> channels;
    for (const Column& column : columns_) {
      const std::string name = column.element->get_attribute("name");
      channels.push_back(name + "." + column.element->get_attribute("capture"));
      if (channel == name || channel == channels.back()) matches.push_back(column);
    }
    if (matches.size() != 1) return make_absent_channel_error(channel, channels);
    return matches.front();
  }

  std::vector<Column> columns_;
  size_t size_bytes_ = 0;
};

}  // namespace

double PandaboxAxis::read_coordinate(const char* sample) const {
  double value = field.read_value(sample + field.offset_bytes);
  if (gate_duration) value /= gate_duration->read_value(sample + gate_duration->offset_bytes);
  return (value * scale + offset) * metres_per_unit;
}

Result<PandaboxHeader> parse_pandabox_header(std::string_view xml, const PositionStreamOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<XmlElement> elements, parse_xml(xml));
  XmlElement data;
  SampleLayout layout;
  for (const XmlElement& element : elements) {
    if (element.tag == "data") data = element;
    if (element.tag == "field") LOCKSTEP_RETURN_IF_ERROR(layout.add_column(element));
  }
  const std::string process = data.get_attribute("process");
  if (data.get_attribute("format") != "Framed" || (process != "Scaled" && process != "Raw")) {
    return make_input_error("the data is {} and {}, expected Framed and Scaled or Raw",
                            quote_input(data.get_attribute("format")), quote_input(process));
  }
  PandaboxHeader header;
  LOCKSTEP_RETURN_IF_ERROR(data.parse_attribute("missed", header.missed_sample_count));
  LOCKSTEP_RETURN_IF_ERROR(data.parse_attribute("sample_bytes", header.sample_size_bytes));
  if (header.sample_size_bytes != layout.get_size_bytes()) {
    return make_input_error("sample_bytes is {}, but the fields have {} bytes", header.sample_size_bytes,
                            layout.get_size_bytes());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      header.x, layout.make_axis(options.x_channel, process == "Scaled", options.metres_per_unit));
  LOCKSTEP_ASSIGN_OR_RETURN(
      header.y, layout.make_axis(options.y_channel, process == "Scaled", options.metres_per_unit));
  return header;
}

}  // namespace lockstep::ptycho
