//! A child's real process, and the two kinds of `execve`: a child's, and the job's own.

use std::ffi::{CString, OsStr, OsString};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tessellate_hostfs::floor::{Floor, Speaker};
use tessellate_hostfs::magic_link;
use tessellate_hostfs::scratch::text_to_present;
use tessellate_linux::calls::{Caller, Command, SigSet, TimerId};
use tessellate_linux::{Errno, Interrupted};
use tessellate_protocol::loan::Scope;
use tessellate_sys::child::{Failure, Recipe, Settings};
use tessellate_sys::process::first_thread::holder_of_descriptors;
use tessellate_tasks::{Table, longest_play};
use tessellate_types::Tid;

use super::placeholder::Placeholder;
use crate::OriginState;
use crate::cancel::Cancel;
use crate::files::{Description, Exclusion};

/// The launcher and local nodes cannot do without the threads that they have yet to start.
const SPARE_TASKS: u64 = 24;

/// Makes a child for `parent` to play. Its id is that of a real process, in which its program will
/// run, so it is the same before and after `execve`, to the guest and to the kernel.
pub fn fork(
    job: &Arc<OriginState>,
    (parent, blocked): (Caller, SigSet),
    clear_handlers: bool,
    stopped_bytes: Option<u64>,
) -> Result<Result<Tid, Errno>, Interrupted> {
    // Each takes a descriptor here and another on node 0, and a thread there.
    let [_, descriptors] = job.cluster.limit(libc::RLIMIT_NOFILE);
    let most = (descriptors - descriptors / 4)
        .min(job.cluster.most_threads.min(job.cluster.most_children).into());
    if job.table.lock().processes.len() as u64 > most {
        job.events.warn(&format!(
            "fork: there is room for only {most} forked children: raise `ulimit -Hn` or `ulimit -u`"
        ));
        return Ok(Err(Errno::EAGAIN));
    }
    if !tessellate_sys::limits::has_room_for_tasks(SPARE_TASKS) {
        return lack_room(job, "fork: there is no room for another process: raise `ulimit -u`")
            .map(Err);
    }
    loop {
        let placeholder = match Placeholder::new(job, None, parent.process) {
            Ok(placeholder) => placeholder,
            Err(error) => {
                let why = format!("fork: the launcher cannot start a process: {error}");
                return lack_room(job, &why).map(Err);
            }
        };
        let id = Tid(placeholder.pid);
        let play = |bytes: u64| longest_play(bytes.max(job.usage().resident_bytes));
        let deadline = stopped_bytes.map(|bytes| job.events.now() + play(bytes));
        if let Some(bytes) = stopped_bytes {
            *job.last_fork.lock() = Some((id, bytes));
        }
        // An id outlives its process if the child ran no program, or the job has been restored.
        let fork = |table: &mut Table| match table.process(parent.process).is_doomed(parent.thread)
        {
            // It goes before it can see this.
            true => Err(Errno::EAGAIN),
            false => Ok(table.fork((parent, blocked), id, clear_handlers, deadline)),
        };
        let is_new = match job.update(fork) {
            Ok(is_new) => is_new,
            Err(errno) => return Ok(Err(errno)),
        };
        if is_new {
            job.reserved.lock().insert(id, placeholder);
            job.make_own_group();
            job.mirror_group(id);
            job.files.fork(parent.process, id);
            return Ok(Ok(id));
        }
    }
}

/// The program is refused only by the limits that it was given, and not by a later launcher's lower ones.
fn lack_room(job: &OriginState, why: &str) -> Result<Errno, Interrupted> {
    let own = tessellate_sys::limits::of_process(0);
    let is_lower = |resource: u32, which: usize| {
        own[resource as usize][which] < job.cluster.limit(resource)[which]
    };
    if is_lower(libc::RLIMIT_NPROC, 0) || is_lower(libc::RLIMIT_NOFILE, 1) {
        job.events.halt(&format!("{why}; the job began with a higher `ulimit -u` or `ulimit -Hn`"));
        return Err(Interrupted);
    }
    job.events.warn(why);
    Ok(Errno::EAGAIN)
}

pub fn spawn(
    job: &Arc<OriginState>,
    caller: Caller,
    command: Command,
    blocked: SigSet,
    exclusion: Exclusion,
) -> Result<(), Errno> {
    let path = String::from_utf8_lossy(&command.path).into_owned();
    warn_of_names_of_descriptors(job, &command);
    let recipe = recipe(job, caller, command, blocked)?;
    let program = OsStr::from_bytes(recipe.settings.path.as_bytes());
    job.files.refuse_unseen_child(&Path::new(&magic_link(&recipe.cwd)).join(program), &path)?;
    let open: Vec<&Description> = recipe.descriptors.iter().map(|(_, file)| &**file).collect();
    job.files.will_start_child(recipe.settings.path.as_bytes(), &open)?;
    job.files.offer_input_of(job.pid);
    job.files.note_named_inputs(&recipe.cwd, &recipe.settings);
    job.files.expect_writes_by(&recipe);
    job.watching_room(|| start(job, caller, recipe, exclusion)).map_err(|failure| match failure {
        Failure::Refused(errno) => Errno(errno),
        // The program would take an errno for the command's own failure, and go on without it.
        Failure::Unfit(why) => {
            job.events.halt(&format!("execve: cannot start {path}: {why}; check `ulimit -Ha`"));
            Errno::EIO
        }
    })
}

/// To the kernel, `/proc/PID/fd` is the launcher's, and has none of the program's files.
fn warn_of_names_of_descriptors(job: &OriginState, command: &Command) {
    let own_files = format!("/proc/{}/fd/", job.pid.0);
    let mut strings = command.args.iter().chain(&command.env);
    if strings.any(|it| String::from_utf8_lossy(it).contains(&own_files)) {
        job.events.warn(
            "execve: giving a child the name /proc/PID/fd/N is not supported: let it inherit the \
             descriptor, as /dev/fd/N",
        );
    }
}

fn start(
    job: &Arc<OriginState>,
    caller: Caller,
    mut recipe: Recipe<Arc<Description>>,
    exclusion: Exclusion,
) -> Result<(), Failure> {
    let unfit = |error: std::io::Error| Failure::Unfit(error.to_string());
    if !job.family.mark.put_in(&mut recipe.settings.limits) {
        return Err(Failure::Unfit("the limit on file locks must be unlimited".into()));
    }
    job.files.relay_errors(&mut recipe.descriptors).map_err(unfit)?;
    job.family.will_grow(job.files.tracker()).map_err(unfit)?;
    Placeholder::of(job, caller.process).map_err(unfit)?.start(caller, recipe, exclusion)
}

pub(super) fn recipe(
    job: &OriginState,
    caller: Caller,
    command: Command,
    blocked: SigSet,
) -> Result<Recipe<Arc<Description>>, Errno> {
    let c_string = |bytes: Vec<u8>| {
        CString::new(text_to_present(bytes)).expect("it was read up to its first NUL")
    };
    let played = caller.process;
    let inheritance = job.files.inheritance(played)?;
    let path = c_string(match job.files.find_program(job, caller, &command.path)? {
        (_, Some(file)) => name_for_child(&file, &inheritance.descriptors)?.into(),
        (path, None) => path,
    });
    let table = job.table.lock();
    let process = &table.processes[&played];
    let [_, session] = table.group_and_session(played);
    let settings = Settings {
        path,
        args: command.args.into_iter().map(c_string).collect(),
        env: command.env.into_iter().map(c_string).collect(),
        umask: inheritance.umask,
        blocked_signals: blocked.0,
        ignored_signals: process.actions.ignored().0,
        limits: process.limits.clone(),
        timers: [TimerId::Alarm, TimerId::Virtual, TimerId::Profile].map(|id| {
            process.timers.get(&id).map(|it| it.setting(job.events.now())).unwrap_or_default()
        }),
        leads_session: session == played,
    };
    drop(table);
    let pass_on = |(number, file)| Ok((number, job.files.for_child(file)?));
    let descriptors =
        inheritance.descriptors.into_iter().map(pass_on).collect::<Result<_, Errno>>()?;
    Ok(Recipe { settings, descriptors, cwd: inheritance.cwd })
}

/// Its own number for the file, or the launcher's if `execve` closes that.
fn name_for_child(
    file: &Arc<Description>,
    own: &[(i32, Arc<Description>)],
) -> Result<String, Errno> {
    if let Some((number, _)) = own.iter().find(|(_, it)| Arc::ptr_eq(it, file)) {
        return Ok(format!("/dev/fd/{number}"));
    }
    Ok(format!("/proc/{}/fd/{}", holder_of_descriptors()?.display(), file.as_raw_fd()))
}

/// Clears the way for a program that the loader has already checked.
pub fn replace(
    job: &OriginState,
    caller: Caller,
    path: &[u8],
    cancel: &Cancel,
) -> Result<Result<(), Errno>, Interrupted> {
    let program = match locate(job, caller, path) {
        Ok(program) => program,
        Err(errno) => return Ok(Err(errno)),
    };
    let _exclusion = job.files.loans.exclude(Scope::Everything)?;
    job.update(|table| table.begin_exec(caller.thread));
    job.wait_until(cancel, |table| table.complete_exec(caller.thread))?;
    job.table.lock().process(job.pid).name_after(OsStr::from_bytes(path).as_ref());
    job.files.exec(job.pid);
    // The other threads have gone, perhaps in the middle of a write.
    Floor::give_up(|it| matches!(it, Speaker::Thread(_)));
    *job.program.lock() = program;
    Ok(Ok(()))
}

pub(super) fn locate(job: &OriginState, caller: Caller, path: &[u8]) -> Result<PathBuf, Errno> {
    let path = match job.files.find_program(job, caller, path)? {
        // It may have no name any more.
        (_, Some(file)) => return Ok(OsString::from_vec(file.path()?).into()),
        (path, None) => path,
    };
    let cwd = job.files.inheritance(job.pid)?.cwd;
    Ok(Path::new(&magic_link(&cwd)).join(OsStr::from_bytes(&path)).canonicalize()?)
}
