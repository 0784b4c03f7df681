"""Readable representations of the native information classes."""
from . import _native


def format_properties(value: object) -> str:
    names = [name for name, member in vars(type(value)).items() if isinstance(member, property)]
    # dashboard_url contains the user's access token.
    fields = (f"{name}={getattr(value, name)!r}" for name in names if name != "dashboard_url")
    return f"{type(value).__name__}({', '.join(fields)})"


def install_representations() -> None:
    for name, native_class in vars(_native).items():
        if name.endswith("Info") or name == "Progress":
            native_class.__repr__ = format_properties
