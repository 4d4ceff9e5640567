# For scripts/site, which runs MkDocs on a copy of the documents and of what they link to.
site_name: Tessellate
site_description: Run an unmodified threaded program on many machines
docs_dir: source
use_directory_urls: false
theme:
  name: material
  font: false
  icon:
    logo: material/view-grid
  features: [navigation.sections, navigation.footer, content.code.copy, search.highlight]
  palette:
    - { media: "(prefers-color-scheme: light)", scheme: default, primary: teal }
    - { media: "(prefers-color-scheme: dark)", scheme: slate, primary: teal }
extra_css: [docs/site.css]
markdown_extensions:
  - pymdownx.superfences
  - toc:
      permalink: true
      toc_depth: 2
      # As GitHub makes them, so that one link serves for both.
      slugify: !!python/object/apply:pymdownx.slugs.slugify { kwds: { case: lower } }
not_in_nav: "*"
validation:
  anchors: warn
nav:
  - What it is: README.md
  - Start here:
      - docs/installing.md
      - docs/upgrading.md
      - docs/first-run.md
      - docs/report.md
      - docs/comparison.md
  - Running jobs:
      - docs/launching.md
      - docs/nightly.md
      - docs/monitoring.md
      - docs/guide.md
      - docs/adopting.md
      - docs/failures.md
      - docs/files-and-failures.md
      - docs/unattended.md
      - docs/sockets.md
      - docs/children.md
      - docs/debugging.md
      - docs/troubleshooting.md
      - docs/known-issues.md
  - Reference:
      - docs/commands.md
      - docs/promises.md
      - docs/going-on.md
      - docs/scripts.md
      - docs/pipes.md
      - docs/schedulers.md
      - docs/failure-rules.md
      - docs/rollback-rules.md
      - docs/child-rules.md
      - docs/mapped-files.md
      - docs/capacity.md
      - docs/compatibility.md
      - docs/relinking.md
      - docs/security.md
      - CHANGELOG.md
  - Evidence:
      - docs/speed.md
      - docs/scale.md
      - workloads/README.md
      - docs/third-party.md
  - Design:
      - docs/architecture.md
      - docs/a-miss.md
      - docs/paging.md
      - docs/threads.md
      - docs/control.md
      - docs/split-pages.md
      - docs/tables.md
      - docs/bins.md
      - docs/tracing.md
      - docs/glossary.md
      - CONTRIBUTING.md
      - journal/README.md
