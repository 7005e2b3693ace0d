site_name: halo
docs_dir: ../../build/site-pages
site_dir: ../../build/site
strict: true
validation:
  anchors: warn
  unrecognized_links: warn
  omitted_files: warn
not_in_nav: |
  *
  !/docs/*.md
  README.md
theme:
  name: readthedocs
  highlightjs: false # it would come from another site
markdown_extensions:
  - codehilite:
      guess_lang: false
      noclasses: true
  - toc:
      permalink: true
nav:
  - README.md
  - Begin:
      - docs/install.md
      - docs/tutorial.md
      - docs/examples.md
      - docs/cpp.md
      - models/README.md
      - docs/recipes.md
      - Python: python/README.md
      - python/tumour_study.md
      - python/cortex_study.md
      - docs/from-mesa.md
      - docs/from-biodynamo.md
      - docs/from-physicell.md
  - Models:
      - docs/api.md
      - docs/python.md
      - docs/cells.md
      - docs/neurites.md
      - docs/substances.md
      - docs/lanes.md
      - docs/profile.md
      - docs/tables.md
      - docs/repeatable.md
      - docs/compiling.md
      - docs/validation.md
  - Running:
      - docs/commands.md
      - docs/files.md
      - docs/labels.md
      - docs/import.md
      - docs/archives.md
      - docs/cluster.md
      - docs/recording.md
      - docs/live-page.md
      - docs/sampling.md
      - docs/saves.md
      - docs/faults.md
      - docs/draining.md
      - docs/spot-machines.md
      - docs/upgrading.md
      - SECURITY.md
  - Reference:
      - docs/performance.md
      - docs/scaling.md
      - docs/promises.md
      - docs/limits.md
      - docs/known-issues.md
      - docs/semantics.md
      - docs/solver.md
      - docs/metadata.md
      - docs/checkpoint-format.md
      - docs/chunk-compression.md
      - CHANGELOG.md
  - The code:
      - ARCHITECTURE.md
      - CONTRIBUTING.md
      - bench/README.md
      - journal/README.md
