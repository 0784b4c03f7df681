"""File sources. The client lists and splits the files, and tasks read them at the same paths."""
import glob
import os
from collections.abc import Iterator
from typing import Any, BinaryIO, NamedTuple

import numpy as np

MINIMUM_SPLIT_SIZE_BYTES = 1 << 20
MAXIMUM_SPLIT_SIZE_BYTES = 16 << 20


class FileSplit(NamedTuple):
    path: str
    file_size_bytes: int
    begin: int
    end: int


def list_files(pattern: str | os.PathLike[str]) -> list[FileSplit]:
    """Return the files that a path, a directory or a glob pattern names, in name order."""
    path = os.path.abspath(os.path.expanduser(pattern))
    if os.path.exists(path):
        path = os.path.join(glob.escape(path), "*") if os.path.isdir(path) else glob.escape(path)
    paths = sorted(filter(os.path.isfile, glob.glob(path, recursive=True)))
    if not paths:
        raise FileNotFoundError(f"no file matches {os.fspath(pattern)!r}")
    return [FileSplit(path, size, 0, size) for path, size in zip(paths, map(os.path.getsize, paths))]


def split_files(files: list[FileSplit], partition_count: int) -> list[FileSplit]:
    even_size_bytes = sum(file.end for file in files) // partition_count + 1
    size_bytes = min(max(even_size_bytes, MINIMUM_SPLIT_SIZE_BYTES), MAXIMUM_SPLIT_SIZE_BYTES)
    return [
        file._replace(begin=begin, end=min(begin + size_bytes, file.end))
        for file in files
        for begin in range(0, file.end, size_bytes)
    ]


def open_split(split: FileSplit) -> BinaryIO:
    if (size_bytes := os.path.getsize(split.path)) != split.file_size_bytes:
        raise OSError(f"{split.path} has {size_bytes} bytes, but had {split.file_size_bytes} at submission")
    return open(split.path, "rb")


def read_content(split: FileSplit) -> tuple[str, bytes]:
    with open_split(split) as file:
        return split.path, file.read()


def read_lines(split: FileSplit) -> list[str]:
    """Return the lines that begin in `split`, without their terminators."""
    with open_split(split) as file:
        if split.begin > 0:
            file.seek(split.begin - 1)
            file.readline()
        content = file.read(max(0, split.end - file.tell()))
        if content and not content.endswith(b"\n"):
            content += file.readline()
    text = content.decode("utf-8" if split.begin else "utf-8-sig").replace("\r\n", "\n").replace("\r", "\n")
    return text.removesuffix("\n").split("\n") if text else []


def read_array_rows(path: str, indices: Iterator[int]) -> Iterator[Any]:
    array = np.asarray(np.load(path, mmap_mode="r"))
    return (array[index].copy() for index in indices)
