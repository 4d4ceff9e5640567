//! Compiles one C or C++ file into a guest program.

use std::ffi::OsStr;
use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};

use crate::paths::{profile_directory, repository};

/// Which C library a guest uses, and how it is loaded.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub enum Linkage {
    /// Dynamic glibc, position-independent: what Debian ships.
    #[default]
    Pie,
    NoPie,
    Static,
    StaticPie,
    Musl,
    MuslStatic,
}

impl Linkage {
    pub const ALL: [Self; 6] =
        [Self::Pie, Self::NoPie, Self::Static, Self::StaticPie, Self::Musl, Self::MuslStatic];

    pub fn name(self) -> &'static str {
        match self {
            Self::Pie => "pie",
            Self::NoPie => "no-pie",
            Self::Static => "static",
            Self::StaticPie => "static-pie",
            Self::Musl => "musl",
            Self::MuslStatic => "musl-static",
        }
    }

    fn flags(self) -> &'static [&'static str] {
        match self {
            Self::Pie | Self::Musl => &["-fPIE", "-pie"],
            Self::NoPie => &["-fno-PIE", "-no-pie"],
            Self::Static | Self::MuslStatic => &["-fno-PIE", "-no-pie", "-static"],
            Self::StaticPie => &["-fPIE", "-static-pie"],
        }
    }
}

impl FromStr for Linkage {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        let known = Self::ALL.into_iter().find(|linkage| linkage.name() == name);
        known.with_context(|| format!("unknown linkage {name:?}"))
    }
}

/// How to compile a source file. `.cc` is C++; anything else is C.
#[derive(Clone, Debug, Hash)]
pub struct Build {
    source: PathBuf,
    more_sources: Vec<PathBuf>,
    linkage: Linkage,
    shared_library: bool,
    flags: Vec<String>,
}

impl Build {
    pub fn new(source: impl Into<PathBuf>) -> Self {
        let linkage = Linkage::default();
        Self {
            source: source.into(),
            more_sources: Vec::new(),
            linkage,
            shared_library: false,
            flags: Vec::new(),
        }
    }

    /// Adds the program's other source files.
    pub fn with(mut self, sources: impl IntoIterator<Item: Into<PathBuf>>) -> Self {
        self.more_sources.extend(sources.into_iter().map(Into::into));
        self
    }

    pub fn linkage(mut self, linkage: Linkage) -> Self {
        self.linkage = linkage;
        self
    }

    /// Makes a library for `dlopen` instead of a program.
    pub fn shared_library(mut self) -> Self {
        self.shared_library = true;
        self
    }

    /// Adds compiler or linker flags, after the source file.
    pub fn flags(mut self, flags: impl IntoIterator<Item: Into<String>>) -> Self {
        self.flags.extend(flags.into_iter().map(Into::into));
        self
    }

    /// Returns the compiled file, which is kept under `target/` until its source, a header beside
    /// the source, or its flags change. Any number of threads and processes may ask at once.
    pub fn compile(&self) -> Result<PathBuf> {
        let name = self.source.file_stem().context("the source has no name")?;
        let directory = profile_directory()?.join("guests").join(self.fingerprint()?);
        let output = directory.join(name);
        if !output.exists() {
            fs::create_dir_all(&directory)?;
            let scratch = tempfile::tempdir_in(&directory)?;
            let fresh = scratch.path().join(name);
            self.run_compiler(&fresh)?;
            // A link never replaces the file that a faster caller may be running already.
            if let Err(error) = fs::hard_link(fresh, &output) {
                ensure!(output.exists(), "cannot publish {}: {error}", output.display());
            }
        }
        Ok(output)
    }

    /// Whether this machine has the compiler and the libraries, so that an empty program builds.
    pub fn is_possible(&self) -> bool {
        let language = if has_extension(&self.source, "cc") { "cc" } else { "c" };
        let source = repository().join("tests/guests/libraries/empty").with_extension(language);
        Build { source, ..self.clone() }.compile().is_ok()
    }

    fn run_compiler(&self, output: &Path) -> Result<()> {
        let compiler = self.compiler();
        let kind = if self.shared_library { &["-fPIC", "-shared"] } else { self.linkage.flags() };
        let result = Command::new(compiler)
            .args(["-O2", "-g", "-Wall", "-Wextra", "-pthread", "-o"])
            .args([output, &self.source])
            .args(&self.more_sources)
            .args(kind)
            .args(&self.flags)
            .output()
            .with_context(|| format!("cannot run {compiler}"))?;
        let complaint = String::from_utf8_lossy(&result.stderr);
        ensure!(result.status.success(), "{compiler} {}:\n{complaint}", self.source.display());
        Ok(())
    }

    fn compiler(&self) -> &'static str {
        match self.linkage {
            Linkage::Musl | Linkage::MuslStatic => "musl-gcc",
            _ if has_extension(&self.source, "cc") => "g++",
            _ => "gcc",
        }
    }

    fn fingerprint(&self) -> Result<String> {
        let mut hasher = DefaultHasher::new();
        self.hash(&mut hasher);
        for input in self.inputs()? {
            let text = fs::read(&input).with_context(|| format!("reading {}", input.display()))?;
            text.hash(&mut hasher);
        }
        Ok(format!("{:016x}", hasher.finish()))
    }

    /// The sources, and the headers beside the first.
    fn inputs(&self) -> Result<Vec<PathBuf>> {
        let directory = self.source.with_file_name(".");
        let listing =
            fs::read_dir(&directory).with_context(|| format!("listing {}", directory.display()))?;
        let mut inputs = listing.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        inputs.retain(|path| has_extension(path, "h"));
        inputs.sort();
        inputs.push(self.source.clone());
        inputs.extend_from_slice(&self.more_sources);
        Ok(inputs)
    }
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension() == Some(OsStr::new(extension))
}
