//! Finds the guests, and reads the `// key: value` lines that open each one.
//! `tests/guests/README.md` lists the keys.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use tessellate_harness::{Build, Linkage, Run, repository};

/// One program, built one way, with one case chosen.
#[derive(Clone)]
pub struct Guest {
    pub name: String,
    /// The exit status on Linux.
    pub status: i32,
    /// The smallest budget per node that it fits in.
    pub memory: String,
    /// Files that it leaves behind, to be compared too.
    pub outputs: Vec<String>,
    pub starts_children: bool,
    pub uses_network: bool,
    source: PathBuf,
    linkage: Linkage,
    flags: Vec<String>,
    /// Libraries that it loads by itself.
    needs: Vec<String>,
    library: Option<PathBuf>,
    case: Option<String>,
    input: String,
}

impl Guest {
    /// Every variant of every guest that should behave as on Linux.
    pub fn all() -> Result<Vec<Self>> {
        let mut guests = Vec::new();
        for entry in fs::read_dir(directory())? {
            let source = entry?.path();
            if source.extension().is_some_and(|extension| extension == "c" || extension == "cc") {
                guests.extend(variants(&source).with_context(|| source.display().to_string())?);
            }
        }
        guests.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(guests)
    }

    /// The default build of one file, whatever variants it asks for.
    pub fn named(file: &str) -> Result<Self> {
        Ok(Header::read(&directory().join(file))?.guest)
    }

    /// Compiles it, and prepares a native run.
    pub fn run(&self) -> Result<Run> {
        let program =
            Build::new(&self.source).linkage(self.linkage).flags(&self.flags).compile()?;
        let build = |source| Build::new(source).linkage(self.linkage).shared_library().compile();
        let library = self.library.as_ref().map(build).transpose()?;
        Ok(Run::native(program).args(&self.case).args(library).stdin(self.input.as_str()))
    }

    pub fn can_be_built(&self) -> bool {
        let needs = self.needs.iter().map(|library| format!("-l:{library}"));
        Build::new(&self.source).linkage(self.linkage).flags(&self.flags).flags(needs).is_possible()
    }

    fn with_case(mut self, case: &str) -> Result<Self> {
        let (case, status) = case.split_once('=').unwrap_or((case, "0"));
        self.name += &format!("::{case}");
        self.case = Some(case.into());
        self.status = status.parse()?;
        Ok(self)
    }

    fn with_linkage(mut self, linkage: Linkage) -> Self {
        if linkage != Linkage::default() {
            self.name += &format!("::{}", linkage.name());
        }
        self.linkage = linkage;
        self
    }
}

fn directory() -> PathBuf {
    repository().join("tests/guests")
}

fn variants(source: &Path) -> Result<Vec<Guest>> {
    let Header { guest, linkages, cases, compared } = Header::read(source)?;
    let mut variants = Vec::new();
    for case in &cases {
        variants.push(guest.clone().with_case(case)?);
    }
    if cases.is_empty() {
        variants.push(guest);
    }
    let linked = |guest: Guest| linkages.iter().map(move |&how| guest.clone().with_linkage(how));
    Ok(variants.into_iter().filter(|_| compared).flat_map(linked).collect())
}

struct Header {
    guest: Guest,
    linkages: Vec<Linkage>,
    cases: Vec<String>,
    compared: bool,
}

impl Header {
    fn read(source: &Path) -> Result<Self> {
        let guest = Guest {
            name: source.file_stem().context("no file name")?.to_string_lossy().into(),
            status: 0,
            memory: "4M".into(),
            outputs: Vec::new(),
            starts_children: false,
            uses_network: false,
            source: source.into(),
            linkage: Linkage::default(),
            flags: Vec::new(),
            needs: Vec::new(),
            library: None,
            case: None,
            input: String::new(),
        };
        let linkages = vec![Linkage::default()];
        let mut header = Self { guest, linkages, cases: Vec::new(), compared: true };

        let text = fs::read_to_string(source)?;
        let comments = text.lines().map_while(|line| line.strip_prefix("//"));
        for (key, value) in comments.filter_map(|comment| comment.trim().split_once(": ")) {
            // Anything else is prose.
            if key.bytes().all(|byte| byte.is_ascii_lowercase()) {
                header.set(key, value)?;
            }
        }
        Ok(header)
    }

    fn set(&mut self, key: &str, value: &str) -> Result<()> {
        let words = value.split_whitespace().map(String::from);
        match (key, value) {
            ("linkages", "all") => self.linkages = Linkage::ALL.into(),
            ("linkages", _) => self.linkages = words.map(|w| w.parse()).collect::<Result<_>>()?,
            ("cases", _) => self.cases.extend(words),
            ("network", "yes") => self.guest.uses_network = true,
            ("children", "yes") => self.guest.starts_children = true,
            ("compare", "no") => self.compared = false,
            ("flags", _) => self.guest.flags.extend(words),
            ("input", _) => self.guest.input = value.into(),
            ("library", _) => self.guest.library = Some(directory().join(value)),
            ("memory", _) => self.guest.memory = value.into(),
            ("needs", _) => self.guest.needs.extend(words),
            ("output", _) => self.guest.outputs.extend(words),
            ("status", _) => self.guest.status = value.parse()?,
            _ => bail!("unknown setting `{key}: {value}`"),
        }
        Ok(())
    }
}
