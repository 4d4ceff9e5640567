"""What scripts/check chooses, in what order, and what it makes of the results."""

import shutil
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

import cargo
import cases
import changes
import choose
import pool
import summary
import tasks
from cases import Case
from changes import Changes
from choose import Need
from history import History
from pool import Result, Task, Verdict

ROOT = Path(__file__).resolve().parents[3]
PLACES = {
    "restore": ["crates/rollback"],
    "streams": ["crates/streams", "crates/rollback/src/given"],
    "signals": ["crates/launcher/src/signals"],
}
CASES = [
    Case("hangs", "restore", "hang", 1),
    Case("slow-loss", "restore", "lost-data", 50),
    Case("untimed-loss", "restore", "lost-data"),
    Case("quick-loss", "restore", "lost-data", 2, text="../../common/writer.c"),
    Case("still-open", "restore", "lost-data", 1, is_open=True),
    Case("repeats", "streams", "wrong-answer", 3, text='. "$here/../hangs/steps.sh"'),
    Case("unheard", "signals", "crash", 3, text='. "$lib/twice/lib.sh"'),
]
TESTS = [
    cargo.Test("crates/rollback", "lib"),
    cargo.Test("crates/record", "lib"),
    cargo.Test("crates/formats", "lib"),
    cargo.Test("tools/harness", "layers"),
    cargo.Test("crates/tessellate", "cli", name="files::a"),
    cargo.Test("crates/tessellate", "cli", name="upgrade::a"),
    cargo.Test("tools/harness", "conformance", name="one-node::mutex"),
    cargo.Test("tools/harness", "conformance", name="churn::mutex::musl"),
    cargo.Test("tools/harness", "conformance", name="churn::mutex_kinds"),
]
RESTORE = ["quick-loss", "untimed-loss", "slow-loss", "hangs"]


def order(*paths, tests=(), were_open=(), history=None):
    changed = Changes(frozenset(paths), frozenset(were_open))
    needs = {**choose.tests_for(changed, tests), **choose.cases_for(changed, CASES, PLACES)}
    return tasks.in_order(tests, CASES, needs, history or History(), 32)


def chosen(*paths, **more):
    return [task.name.replace("tools/harness:", "").replace("crates/tessellate:", "") for _, task in order(*paths, **more)]


class Choosing(unittest.TestCase):
    def test_a_crate_takes_its_tests_then_the_guests_then_its_group_worst_and_quickest_first(self):
        wanted = ["crates/rollback:lib", "layers", "conformance:one-node::mutex", *RESTORE]
        self.assertEqual(chosen("crates/rollback/src/lib.rs", tests=TESTS), wanted)

    def test_a_path_takes_every_group_that_names_it(self):
        self.assertEqual(chosen("crates/rollback/src/given/mod.rs"), [*RESTORE[:3], "repeats", "hangs"])

    def test_a_module_is_its_file_and_its_folder(self):
        for path in ("signals.rs", "signals/mod.rs"):
            self.assertEqual(chosen(f"crates/launcher/src/{path}"), ["unheard"])

    def test_code_in_no_group_takes_them_all(self):
        for path in ("crates/launcher/src/signals_log.rs", "crates/new/src/lib.rs", "Cargo.lock", "tests/bugs/lib.sh"):
            self.assertEqual(len(chosen(path)), len(CASES) - 1, path)

    def test_a_crates_tests_take_no_cases(self):
        for path in ("tests/a.rs", "src/given/tests.rs"):
            self.assertEqual(chosen(f"crates/rollback/{path}", tests=TESTS), ["crates/rollback:lib"])

    def test_a_document_takes_nothing(self):
        self.assertEqual(chosen("docs/speed.md", "tests/bugs/index.txt", tests=TESTS), [])

    def test_a_changed_case_goes_before_a_worse_one(self):
        self.assertEqual(chosen("crates/rollback/src/lib.rs", "tests/bugs/cases/unheard/a.c"), ["unheard", *RESTORE])

    def test_a_borrowed_file_takes_its_borrowers(self):
        self.assertEqual(chosen("tests/bugs/cases/hangs/steps.sh"), ["repeats", "hangs"])
        self.assertEqual(chosen("tests/bugs/common/writer.c"), ["quick-loss"])
        self.assertEqual(chosen("tests/bugs/twice/steps.c"), ["unheard"])

    def test_a_case_runs_once_it_is_no_longer_open(self):
        self.assertEqual(chosen("tests/bugs/open.txt", were_open=["hangs", "still-open"]), ["hangs"])

    def test_a_changed_guest_runs_in_every_mode(self):
        wanted = ["conformance:one-node::mutex", "conformance:churn::mutex::musl"]
        self.assertEqual(chosen("tests/guests/mutex.c", tests=TESTS), wanted)

    def test_a_guests_many_modes_do_not_crowd_out_a_changed_case(self):
        self.assertEqual(chosen("tests/guests/mutex.c", "tests/bugs/cases/slow-loss/a.c", tests=TESTS)[0], "slow-loss")

    def test_a_module_of_the_commands_tests_takes_only_itself_unless_it_is_shared(self):
        self.assertEqual(chosen("crates/tessellate/tests/cli/files.rs", tests=TESTS), ["cli:files::a"])
        self.assertEqual(chosen("crates/tessellate/tests/cli/support.rs", tests=TESTS), ["cli:files::a", "cli:upgrade::a"])

    def test_a_format_takes_the_upgrades(self):
        self.assertEqual(chosen("formats/5/job", tests=TESTS), ["crates/formats:lib", "cli:upgrade::a"])

    def test_last_failures_go_first_and_are_required_though_nothing_asks_for_them(self):
        history = History(failed={"unheard", "crates/record:lib", "a-deleted-case"})
        first, second, third, *_ = order("crates/rollback/src/lib.rs", tests=TESTS, history=history)
        for (need, task), name in ((first, "crates/record:lib"), (second, "unheard")):
            self.assertEqual((need, task.name, task.is_required), (Need.FAILED_LAST, name, True))
        self.assertFalse(third[1].is_required)

    def test_this_machines_seconds_replace_the_indexs(self):
        self.assertEqual(chosen("crates/rollback/src/lib.rs", history=History({"slow-loss": 1}))[0], "slow-loss")


def shell(script, **fields):
    return Task(script, "scripts", ("sh", "-c", script), **fields)


def verdicts(*them, cores=2, seconds=600):
    return {it.task.name: it.verdict for it in pool.run(them, cores, time.monotonic() + seconds)}


class Running(unittest.TestCase):
    def test_what_would_end_late_is_left_and_what_follows_still_runs(self):
        found = verdicts(shell("false", seconds=6000), shell("true"))
        self.assertEqual(found, {"false": Verdict.LEFT, "true": Verdict.PASSED})

    def test_what_is_required_runs_past_the_deadline(self):
        found = verdicts(shell("false", is_required=True), shell("true"), seconds=-1)
        self.assertEqual(found, {"false": Verdict.FAILED, "true": Verdict.LEFT})

    def test_tasks_that_overfill_the_cores_take_turns(self):
        with tempfile.TemporaryDirectory() as folder:
            alone = [shell(f"mkdir {folder}/busy && sleep .1 && rmdir {folder}/busy # {n}", cores=n) for n in (2, 8, 3)]
            self.assertEqual(list(verdicts(*alone, cores=4).values()), [Verdict.PASSED] * 3)

    def test_tasks_that_fit_run_together(self):
        with tempfile.TemporaryDirectory() as folder:
            meet = "touch {0}/{1}; timeout 60 sh -c 'until [ $(ls {0} | wc -l) = 3 ]; do sleep .05; done'"
            three = [shell(meet.format(folder, n), cores=4 / 3) for n in range(3)]
            self.assertEqual(list(verdicts(*three, cores=4).values()), [Verdict.PASSED] * 3)

    def test_a_hang_or_a_signal_is_a_failure(self):
        self.assertEqual(pool.run_one(shell("exec sleep 60"), limit_s=0.1).verdict, Verdict.FAILED)
        self.assertEqual(pool.run_one(shell("kill -9 $$")).verdict, Verdict.FAILED)

    def test_a_skip_is_no_pass_and_hides_no_failure(self):
        for script, verdict in {
            "echo SKIPPED a: needs root": Verdict.SKIPPED,
            "echo SKIPPED a: needs root; false": Verdict.FAILED,
            "echo test a ... ignored; echo test result: ok. 0 passed": Verdict.SKIPPED,
            "echo skipped: no etcd; echo test result: ok. 1 passed": Verdict.SKIPPED,
            "echo skipped: no etcd; echo test result: ok. 9 passed": Verdict.PASSED,
        }.items():
            self.assertEqual(pool.run_one(shell(script)).verdict, verdict, script)

    def test_only_a_pass_clears_a_failure(self):
        history = History()
        with tempfile.TemporaryDirectory() as folder:
            for verdict in (Verdict.FAILED, Verdict.LEFT, Verdict.SKIPPED, Verdict.PASSED):
                history.note(Result(shell("a"), verdict, 7))
                history.save(Path(folder, "history.json"))
                history = History.load(Path(folder, "history.json"))
                self.assertEqual(history, History({"a": 7}) if verdict is Verdict.PASSED else History(failed={"a"}))

    def test_the_summary_names_a_changed_test_that_was_left_and_fails_only_on_a_failure(self):
        results = [Result(shell("a", seconds=90), Verdict.LEFT), Result(shell("b"), Verdict.SKIPPED)]
        self.assertIn("NOT RUN, though it has changed: a (90 s)", summary.lines(results, {"a"}, ""))
        self.assertEqual(summary.status(results), 0)
        self.assertEqual(summary.status([*results, Result(shell("c"), Verdict.FAILED)]), 1)


class Reading(unittest.TestCase):
    def test_the_table_of_groups_names_real_code(self):
        places = cases.places(ROOT)
        self.assertIn("crates/rollback/src/given", places["streams"])
        for place in (place for where in places.values() for place in where):
            self.assertTrue((ROOT / place).is_dir() or (ROOT / f"{place}.rs").is_file(), place)

    @unittest.skipUnless(shutil.which("git"), "needs git")
    def test_changes_are_the_branchs_commits_and_whatever_is_not_committed(self):
        with tempfile.TemporaryDirectory() as folder:
            script = """
                export GIT_CONFIG_GLOBAL=/dev/null
                commit() { git add -A; git -c user.name=a -c user.email=a@example.org commit -qm a; }
                git init -q -b main; mkdir -p tests/bugs
                printf '# A head\\nfixed Its text.\\n- No case.\\n' >tests/bugs/open.txt
                echo ignored >.gitignore; echo a >moved; touch same edited; commit
                git branch work; touch later-on-main; commit
                git checkout -q work; git mv moved there; commit
                echo b >edited; touch 'new one' ignored
            """
            subprocess.run(["sh", "-ec", script], cwd=folder, check=True)
            found = changes.since(Path(folder), None)
            self.assertEqual(found, Changes({"moved", "there", "edited", "new one"}, {"fixed"}))
            self.assertEqual(changes.since(Path(folder), "HEAD").paths, {"edited", "new one"})
            with self.assertRaises(subprocess.CalledProcessError):
                changes.since(Path(folder), "no-such-commit")
