"""Builds the manual as a site with search, in build/site. A broken link or anchor fails it.

The documents lie beside the code, and link to it. So the code is copied too, and all files keep their places.
"""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
FOLDERS = (
    "bench",
    "cmake",
    "docs",
    "include",
    "journal",
    "models",
    "python",
    "scripts",
    "share",
    "src",
    "tests",
)
PAGES = ROOT / "build/site-pages"


def page_of_notebook(notebook: Path) -> str:
    parts = []
    for cell in json.loads(notebook.read_text())["cells"]:
        text = "".join(cell["source"])
        language = "cpp" if text.startswith("%%halo") else "python"
        parts.append(text if cell["cell_type"] == "markdown" else f"```{language}\n{text}\n```")
    return "\n\n".join([*parts, f"[Download the notebook]({notebook.name})"])


def page_for(target: Path) -> Path:
    """What a link to `target` shows. A notebook gets a page, and so does a folder that has none."""
    if target.suffix == ".ipynb":
        return target.with_suffix(".md")
    if not target.is_dir():
        return target
    page = target / "README.md"
    if not page.exists():
        links = [f"- [{one.name}]({page_for(one).relative_to(target)})\n" for one in sorted(target.iterdir())]
        page.write_text(f"# {target.resolve().relative_to(PAGES.resolve())}\n\n{''.join(links)}")
    return page


def link_to_pages(document: Path) -> None:
    def replace(link: re.Match[str]) -> str:
        return f"]({page_for(document.parent / link[1]).relative_to(document.parent)}"

    # The tests read a file's name after a block's language, but Markdown here would not see a block.
    text = re.sub(r"(?m)^(```\w+) \S+$", r"\1", document.read_text())
    document.write_text(re.sub(r"\]\(([\w.][\w./-]*)(?=[)#])", replace, text))


shutil.rmtree(PAGES, ignore_errors=True)
for folder in FOLDERS:
    shutil.copytree(
        ROOT / folder, PAGES / folder, ignore=shutil.ignore_patterns(".*", "__pycache__", "build")
    )
for file in (*ROOT.glob("*.*"), ROOT / "LICENSE"):
    if file.is_file():
        shutil.copy(file, PAGES)
for document in list(PAGES.rglob("*.md")):
    link_to_pages(document)
for notebook in PAGES.rglob("*.ipynb"):
    page_for(notebook).write_text(page_of_notebook(notebook))
sys.exit(
    subprocess.call(
        [sys.executable, "-m", "mkdocs", "build", "--config-file", ROOT / "scripts/site/mkdocs.yml"]
    )
)
