//! A stopped job goes on after what sites and wrappers ordinarily do.

use rustix::process::Signal;

use super::Desk;
use crate::live::signal;
use crate::support::{Owned, eventually};

pub const RUN: &str = "tessellate run --nodes 2 --job-dir .tessellate/job --checkpoint-every 1000h";
/// For Perl. A program that has started again fails, unless its files were undone.
pub const PAUSE: &str = "mkdir q(begun) or die; select undef, undef, undef, .01 until -e q(end);";

impl Desk {
    #[track_caller]
    pub(super) fn start_until_pause(&self, line: &str) -> Owned {
        let launcher = self.start(line);
        eventually("the program to pause", || self.path("begun").exists().then_some(()));
        launcher
    }

    #[track_caller]
    pub(super) fn stop(&self, launcher: Owned) {
        signal(launcher.0.id(), Signal::TERM);
        self.assert_ends(launcher, 143);
        self.write("end", "");
    }
}

#[test]
fn a_program_keeps_its_library_through_an_update() {
    let desk = Desk::new();
    // The number is in a page that is first read after the stop.
    desk.write(
        "x.c",
        "volatile int far[1 << 20] = {[1 << 19] = N}; int x(void) { return far[1 << 19]; }",
    );
    desk.write(
        "main.c",
        r#"int x(void), mkdir(char *, int), access(char *, int), usleep(int);
           int main(void) { mkdir("begun", 0777); while (access("end", 0)) usleep(9999); return x() != 1; }"#,
    );
    let install =
        |n| format!("cc -DN={n} -shared -fPIC x.c -o libx.so.{n} && ln -sf libx.so.{n} libx.so");
    desk.succeed(&format!("{} && cc -w main.c -o main -L. -lx -Wl,-rpath,$PWD", install(1)));
    let line = format!("{RUN} -- ./main");
    desk.stop(desk.start_until_pause(&line));
    desk.succeed(&format!("{} && rm libx.so.1 end", install(2)));
    desk.assert_refuses(&line, &["libx.so", "`tessellate resume` goes on with what it read"]);

    let launcher = desk.start("tessellate resume .tessellate/job");
    eventually("the job to run", || (desk.status()["state"] == "running").then_some(()));
    desk.stop(launcher);
    desk.succeed("tessellate resume .tessellate/job");
}

#[test]
fn a_job_follows_its_tmpdir_from_one_submission_to_the_next() {
    let desk = Desk::new();
    let tool = format!(
        "open R, $ARGV[0]; open S, q(+>), qq($ENV{{TMPDIR}}/spill); syswrite S, 4; {PAUSE} \
         seek S, 0, 0; open O, qq(>$ARGV[1]); print O <S>, <R>, qx(cat $ENV{{TMPDIR}}/spill)"
    );
    let submit = |id: u32| {
        desk.succeed(&format!(
            "rm -rf scratch; mkdir -p scratch/{id}; printf 2 > scratch/{id}/reads"
        ));
        let scratch = format!("$PWD/scratch/{id}");
        format!(
            "env LSB_JOBID={id} TMPDIR={scratch} {RUN} -- perl -e '{tool}' {scratch}/reads {scratch}/out"
        )
    };
    desk.stop(desk.start_until_pause(&submit(71)));
    desk.succeed("rm end");
    let launcher = desk.start(&submit(72));
    eventually("the job to run", || (desk.status()["state"] == "running").then_some(()));
    desk.stop(launcher);
    desk.succeed(&submit(73));
    assert_eq!(desk.read("scratch/73/out"), "424");
    assert!(!desk.path("scratch/71").exists());
}

#[test]
fn a_new_log_is_told_how_to_go_on() {
    let desk = Desk::new();
    let line = |options, log| format!("{RUN} {options} -- perl -e '{PAUSE} print 42' >> {log}");
    desk.succeed("echo first > log1; echo second > log2");
    desk.stop(desk.start_until_pause(&line("", "log1")));
    desk.assert_refuses(&line("", "log2"), &["--stdout-is-log"]);
    desk.succeed(&line("--stdout-is-log", "log2"));
    assert_eq!(desk.read("log1") + &desk.read("log2"), "first\n42second\n");
}

#[test]
fn a_step_whose_script_has_rewritten_its_input_starts_afresh() {
    let desk = Desk::new();
    desk.succeed("cp /usr/bin/perl bin/step");
    let step = "open C, q(config); $c = <C>; open O, qq(>made$c); mkdir q(begun); \
                select undef, undef, undef, .01 until -e q(end); print $c";
    desk.write("script", &format!("cat next > config; step -e '{step}' | cat > out"));
    let line = "tessellate run --nodes 2 --job-dir jobs --binary step -- sh script";
    desk.write("next", "1");
    desk.stop(desk.start_until_pause(line));
    desk.write("next", "2");
    desk.succeed(line);
    assert!(desk.read("stderr").contains("config anew"));
    assert_eq!(desk.read("out"), "2");
    assert!(desk.path("made2").exists() && desk.path("made1").exists());
}

#[test]
fn a_program_that_fails_is_tried_again_only_by_resume() {
    let desk = Desk::new();
    let line = format!("{RUN} -- perl -e '{PAUSE} open O, q(>out/answer) or exit 3; print O 42'");
    for by_resume in [true, false] {
        desk.succeed("rm -rf begun end out");
        let launcher = desk.start_until_pause(&line);
        desk.checkpoint();
        desk.write("end", "");
        desk.assert_ends(launcher, 3);
        assert!(desk.read("stderr").contains("tessellate resume"));
        assert_eq!(desk.status()["state"], "finished");
        desk.succeed("mkdir out");
        match by_resume {
            true => desk.succeed("tessellate resume .tessellate/job"),
            false => desk.succeed(&format!("rmdir begun; {line} && rmdir begun")),
        }
        assert_eq!(desk.read("out/answer"), "42");
        assert!(!desk.read("stderr").contains("going on from"));
    }
}

#[test]
fn a_stop_names_the_option_that_the_job_will_need() {
    let desk = Desk::new();
    let line = |options| format!("{RUN} {options} -- perl -e 'open P, q(|cat); {PAUSE}'");
    desk.stop(desk.start_until_pause(&line("")));
    let said = desk.read("stderr");
    assert!(said.lines().last().unwrap().contains("--rerun-children"), "{said}");
    desk.succeed(&line("--rerun-children"));
}

#[test]
fn one_machine_takes_checkpoints_if_its_directory_is_on_another() {
    // FUSE passes for a file server.
    let served = |line: &str| {
        format!(
            "unshare --mount --pid --fork --mount-proc --kill-child sh -c 'bindfs disk server && {line}'"
        )
    };
    let desk = Desk::new();
    desk.succeed("mkdir disk server");
    if !desk.shell(&served("true")).status().unwrap().success() {
        return eprintln!("skipped: it needs root and bindfs");
    }
    desk.write("tool", PAUSE);
    desk.write(
        "script",
        "run='tessellate run --job-dir server/job -- perl tool'; $run & until [ -d begun ]; do sleep .01; done
         kill $!; wait $!; [ $? = 143 ] && touch end && $run",
    );
    desk.succeed(&served("sh script"));
    assert!(desk.read("stderr").contains("going on from checkpoint 1"));
}
