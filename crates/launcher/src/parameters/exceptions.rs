//! The variables that differ between any two submissions, and so tell no computation from another.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::sync::LazyLock;

use super::value;

static OF_THE_OCCASION: LazyLock<BTreeSet<&str>> = LazyLock::new(|| {
    let lines = include_str!("exceptions.txt").lines().filter(|it| !it.starts_with('#'));
    lines.flat_map(str::split_whitespace).collect()
});
/// The same, only where the first of each pair shows who has set them.
const OF_A_STARTER: [(&str, &str); 2] = [
    (
        "SGE_JOB_SPOOL_DIR",
        "ARC JOB_ID JOB_NAME JOB_SCRIPT NHOSTS NQUEUES NSLOTS PE PE_HOSTFILE QUEUE REQNAME REQUEST \
         RESTARTED",
    ),
    ("LSB_JOBID", "HOSTTYPE"),
];
/// They say which share of the work is this run's, so they count whoever has set them.
const OF_THE_SHARE: &str = "LSB_JOBINDEX_END LSB_JOBINDEX_STEP OMPI_COMM_WORLD_RANK PMIX_RANK \
    PMI_RANK SGE_TASK_FIRST SGE_TASK_ID SGE_TASK_LAST SGE_TASK_STEPSIZE SLURM_PROCID";
/// These and the next follow the allocation, unless a loop sets them.
const OF_THE_ALLOCATION: &str = "BLIS_NUM_THREADS CORES CPUS CUDA_VISIBLE_DEVICES GOTO_NUM_THREADS \
    GPU_DEVICE_ORDINAL HIP_VISIBLE_DEVICES JOBID JULIA_NUM_THREADS MAX_THREADS MKL_NUM_THREADS NCORES \
    NCPUS NTHREADS NUMBA_NUM_THREADS NUMCORES NUMEXPR_MAX_THREADS NUMEXPR_NUM_THREADS NUM_CORES \
    NUM_CPUS NUM_THREADS NVIDIA_VISIBLE_DEVICES N_CORES N_CPUS N_THREADS OMP_NUM_THREADS \
    OPENBLAS_NUM_THREADS RAYON_NUM_THREADS ROCR_VISIBLE_DEVICES THREADS TOTAL_CORES TOTAL_CPUS \
    TOTAL_THREADS VECLIB_MAXIMUM_THREADS ZE_AFFINITY_MASK";
pub const SCRATCH_DIRECTORIES: &str = "APPTAINER_TMPDIR JOB_TMPDIR LOCAL_SCRATCH PBS_JOBFS \
    PBS_TMPDIR SCRATCH SCRATCHDIR SCRATCH_DIR SINGULARITY_TMPDIR SLURM_SCRATCH SLURM_TMPDIR TEMPDIR \
    TEMP_DIR TMPDIR TMP_DIR";

/// The user chooses these with each submission, and a program may find its sample by them.
pub const PLACES_OF_SUBMISSION: &str =
    "LSB_SUBCWD LS_SUBCWD PBS_O_WORKDIR SGE_O_WORKDIR SLURM_SUBMIT_DIR";
pub const NAMES_OF_SUBMISSION: &str = "JOB_NAME LSB_JOBNAME PBS_JOBNAME SLURM_JOB_NAME";

pub fn follows_allocation(name: &OsStr) -> bool {
    is_among(name, OF_THE_ALLOCATION) || is_among(name, SCRATCH_DIRECTORIES)
}

/// Some names are also plain words, as for a temperature or a host's genome. Then the value decides.
pub fn may_be_parameter(env: &[(OsString, OsString)], name: &OsStr) -> bool {
    let text = |name: &str| value(env, name.as_ref()).map(OsStr::as_bytes);
    let machine = |name: &str| text(name)?.split(|&byte| byte == b'.').next();
    let Some(own) = value(env, name).map(OsStr::as_bytes) else { return false };
    let is_its = |&(sign, names): &(&str, &str)| text(sign).is_some() && is_among(name, names);
    let is_of_the_occasion = match &*name.to_string_lossy() {
        "ENVIRONMENT" => own == b"BATCH",
        "HOST" => ["HOSTNAME", "SLURM_SUBMIT_HOST", "SLURMD_NODENAME"]
            .iter()
            .any(|it| machine(it) == machine("HOST")),
        "TEMP" | "TMP" => own.contains(&b'/'),
        "COLUMNS" | "LINES" => text("COLUMNS").and(text("LINES")).is_some(),
        "WINDOW" => text("STY").is_some(),
        // A run that has the whole of the work has one of these values, or none.
        _ if is_among(name, OF_THE_SHARE) => own == b"0" || own == b"undefined",
        name if name.starts_with("TESSELLATE_") => true,
        name => {
            OF_THE_OCCASION.contains(without_component(name)) || OF_A_STARTER.iter().any(is_its)
        }
    };
    !is_of_the_occasion
}

fn without_component(name: &str) -> &str {
    let parts = ["_HET_GROUP_", "_PACK_GROUP_"].into_iter().find_map(|it| name.split_once(it));
    parts.map_or(name, |it| it.0)
}

fn is_among(name: &OsStr, names: &str) -> bool {
    names.split(' ').any(|it| name == it)
}
