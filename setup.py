"""Builds the extension module and the programs with CMake, and places both in the Python package."""
import importlib.util
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext


class BuildWithCMake(build_ext):  # type: ignore[misc]
    def build_extension(self, extension: Extension) -> None:
        package_directory = str(Path(self.get_ext_fullpath(extension.name)).parent.absolute())
        interpreter = Path(sys.base_prefix, "bin", f"python3.{sys.version_info.minor}")
        options = [f"-DPython_EXECUTABLE={interpreter}"]
        # Debian's pybind11 is too old for Python 3.12, for which pip installs another.
        if (pybind11 := importlib.util.find_spec("pybind11")) and pybind11.origin:
            options.append(f"-Dpybind11_DIR={Path(pybind11.origin).parent}/share/cmake/pybind11")
        subprocess.run(["cmake", "--preset", "release", *options], check=True)
        subprocess.run(["cmake", "--build", "build/release", "--target", "lockstep_products"], check=True)
        install = ["cmake", "--install", "build/release", "--strip", "--prefix", package_directory]
        for component in ("programs", "wheel"):
            subprocess.run([*install, "--component", component], check=True)


setup(
    packages=["lockstep"],
    package_dir={"": "python"},
    package_data={"lockstep": ["py.typed", "*.pyi"]},
    ext_modules=[Extension("lockstep._native", sources=[])],
    cmdclass={"build_ext": BuildWithCMake},
)
