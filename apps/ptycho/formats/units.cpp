#include "ptycho/formats/units.h"

#include <span>

#include "ptycho/formats/input_error.h"
#include "ptycho/formats/text.h"

namespace lockstep::ptycho {
namespace {

struct Unit {
  std::string_view spellings;  ///< Each between two spaces.
  double factor;
};

constexpr Unit kLengthUnits[] = {
    {" m metre metres meter meters ", 1},
    {" cm centimetre centimetres centimeter centimeters ", 1e-2},
    {" mm millimetre millimetres millimeter millimeters ", 1e-3},
    {" um \u00B5m \u03BCm \xB5m micron microns micrometre micrometres micrometer micrometers ", 1e-6},
    {" nm nanometre nanometres nanometer nanometers ", 1e-9},
    {" a \u00C5 \u212B angstrom angstroms ", kMetresPerAngstrom},
    {" pm picometre picometres picometer picometers ", 1e-12},
};

constexpr Unit kEnergyUnits[] = {{" j joule joules ", 1 / 1.602176634e-19}, {" ev ", 1}, {" kev ", 1e3}};

Result<double> find_unit(std::span<const Unit> units, std::string_view name, std::string_view expected) {
  const std::string spelling = to_lower_case(trim_text(name));
  if (spelling.find(' ') == std::string::npos) {
    for (const Unit& unit : units) {
      if (unit.spellings.find(" " + spelling + " ") != std::string_view::npos) return unit.factor;
    }
  }
  return make_input_error("the unit {} is unknown, expected {}", quote_input(name), expected);
}

}  // namespace

Result<double> parse_length_unit(std::string_view unit) {
  return find_unit(kLengthUnits, unit, "m, cm, mm, um, nm, angstrom or pm");
}

Result<double> parse_energy_unit(std::string_view unit) {
  return find_unit(kEnergyUnits, unit, "J, eV or keV");
}

}  // namespace lockstep::ptycho
