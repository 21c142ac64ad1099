//! `zonedb dev`, used as a game's developer would.

use crate::harness::{Port, eventually, send_signal, take_turn, zonedb};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use zonedb_client::{Client, Subscription, json};

const GAME: &str = r#"import { call, t, table } from "zonedb";
export const player = table({ id: t.key(), count: t.u32() });
export const count = call(player, {}, (ctx) => {
  if (!ctx.get(player, ctx.caller)) ctx.insert(player, { id: ctx.caller, count: 0 });
  const count = ctx.get(player, ctx.caller).count + 1;
  ctx.update(player, ctx.caller, { count });
  ctx.log(`counted to ${count}`);
  return count;
});
"#;

struct Dev {
    child: Child,
    folder: PathBuf,
    url: String,
}

impl Dev {
    async fn start(folder: &Path, args: &[&str]) -> Self {
        Self::start_as(zonedb(), folder, args).await
    }

    async fn start_as(mut command: Command, folder: &Path, args: &[&str]) -> Self {
        let output = File::create(folder.join("output")).unwrap();
        command.arg("dev").args(args).current_dir(folder).stdout(output.try_clone().unwrap()).stderr(output);
        let mut dev = Self { child: command.spawn().unwrap(), folder: folder.to_owned(), url: String::new() };
        dev.wait_for("Ctrl-C").await;
        dev.url = dev.output().split_whitespace().find(|word| word.starts_with("ws://")).unwrap().to_owned();
        dev
    }

    fn output(&self) -> String {
        fs::read_to_string(self.folder.join("output")).unwrap()
    }

    async fn wait_for(&mut self, text: &str) {
        let said = async || {
            assert_eq!(self.child.try_wait().unwrap(), None);
            self.output().contains(text).then_some(())
        };
        eventually(text, said).await;
    }

    /// With no flags: it finds the cluster by itself.
    fn run(&self, args: &[&str]) -> String {
        let output = zonedb().args(args).current_dir(&self.folder).output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    fn pid(&self, server: &str) -> Option<u32> {
        fs::read_to_string(self.folder.join(format!("zonedb-data/{server}.pid"))).ok()?.parse().ok()
    }

    async fn interrupt(mut self) {
        let pids =
            ["node-1", "node-2", "node-3", "gateway-1", "gateway-2"].map(|server| self.pid(server).unwrap());
        send_signal(self.child.id(), Signal::SIGINT);
        assert!(eventually("dev to end", async || self.child.try_wait().unwrap()).await.success());
        assert!(pids.iter().all(|&pid| kill(Pid::from_raw(pid as i32), None).is_err()));
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            eprintln!("--- zonedb dev\n{}", self.output());
        }
    }
}

/// All but the players and their chat, since bots join and talk when they please.
fn scenery(view: &Subscription) -> Vec<serde_json::Value> {
    let rows = view.rows().into_iter().filter(|row| !["player", "chat"].contains(&row.table()));
    rows.map(|row| row.to_json()).collect()
}

#[tokio::test]
async fn it_runs_driftmere_restarts_what_dies_and_has_its_data_next_time() {
    let (_turn, folder, port) = (take_turn().await, tempfile::tempdir().unwrap(), Port::reserve_for_dev());
    let args = ["--port", &port.address.port().to_string()];
    let mut dev = Dev::start(folder.path(), &args).await;
    assert_eq!(dev.url, format!("ws://{}/", port.address));
    let guest = Client::builder([&dev.url]).connect().await.unwrap();
    guest.call("join", json!({})).await.unwrap();
    let view = guest.subscribe("view", json!({ "radius": 400 })).await.unwrap();
    let before = scenery(&view);
    assert!(
        ["player", "npc", "item"].iter().all(|table| view.rows().iter().any(|row| row.table() == *table))
    );
    assert!(dev.run(&["status"]).contains("node-3"));
    let output = dev.output();
    let metrics = output.split_whitespace().filter(|word| word.ends_with("/metrics"));
    let read = |url| {
        ureq::get(url).config().proxy(None).build().call().unwrap().body_mut().read_to_string().unwrap()
    };
    assert_eq!(metrics.map(read).filter(|page| page.contains("zonedb_writers")).count(), 3);
    assert!(dev.run(&["dev"]).contains("is in use by another zonedb"));

    // A gateway that is added by hand tells clients its own address, and not that of dev's.
    let (extra, config) = (Port::reserve_for_dev(), "zonedb-data/config.toml");
    let mut gateway = zonedb();
    gateway.args(["gateway", "--testing", "--config", config, "--listen", &extra.address.to_string()]);
    let said = gateway.current_dir(folder.path()).output().unwrap().stdout;
    assert_eq!(String::from_utf8(said).unwrap(), format!("listening on ws://{}\n", extra.address));

    let killed = dev.pid("node-1").unwrap();
    send_signal(killed, Signal::SIGKILL);
    dev.wait_for("node-1 has stopped").await;
    let walk = async || guest.call("move", json!({ "to": { "x": 100, "y": 100 } })).await.ok();
    eventually("a commit", walk).await;
    eventually("a new process", async || dev.pid("node-1").filter(|&pid| pid != killed)).await;
    dev.interrupt().await;

    let dev = Dev::start(folder.path(), &[]).await;
    let again = Client::builder([&dev.url]).credential(guest.credential()).connect().await.unwrap();
    let view = again.subscribe("view", json!({ "radius": 400 })).await.unwrap();
    assert_eq!(scenery(&view), before);
    assert_eq!(view.row("player", guest.caller()).unwrap().to_json()["at"]["x"].as_f64(), Some(100.0));
    dev.interrupt().await;
}

#[tokio::test]
async fn it_runs_the_same_world_from_a_copy_of_its_folder_and_at_other_ports() {
    let (_turn, place) = (take_turn().await, tempfile::tempdir().unwrap());
    let folders = ["first", "copy", "elsewhere"].map(|name| place.path().join(name));
    fs::create_dir(&folders[0]).unwrap();
    fs::write(folders[0].join("index.ts"), GAME).unwrap();
    let node_ports = [(); 3].map(|()| Port::reserve_for_dev());
    for (run, folder) in folders.iter().enumerate() {
        if run > 0 {
            crate::disks::copy_folder(&folders[run - 1], folder);
        }
        if run == 2 {
            let path = folder.join("zonedb-data/config.toml");
            let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
            config["join"] = Vec::from_iter(node_ports.iter().map(|it| it.address.to_string())).into();
            fs::write(path, config.to_string()).unwrap();
        }
        let port = Port::reserve_for_dev();
        let dev = Dev::start(folder, &["--port", &port.address.port().to_string()]).await;
        let output = dev.run(&["call", "count", "--as", "5"]);
        assert!(output.contains(&format!("\"value\":{}", run + 1)), "{output}");
        dev.interrupt().await;
    }
}

/// A copy of a running world has each node's folder from another moment, so the last knows the others to be old.
#[tokio::test]
async fn it_runs_a_copy_that_was_made_while_it_ran() {
    let (_turn, place, port) = (take_turn().await, tempfile::tempdir().unwrap(), Port::reserve_for_dev());
    let (folder, flags) = (place.path(), ["--port", &port.address.port().to_string()]);
    fs::write(folder.join("index.ts"), GAME).unwrap();
    let count = |dev: &Dev, expected: u32| {
        let output = dev.run(&["call", "count", "--as", "5"]);
        assert!(output.contains(&format!("\"value\":{expected}")), "{output}");
    };
    let dev = Dev::start(folder, &flags).await;
    count(&dev, 1);
    let (data, early) = (folder.join("zonedb-data"), ["node-2", "node-3"]);
    early.iter().for_each(|node| crate::disks::copy_folder(&data.join(node), &folder.join(node)));
    count(&dev, 2);
    // Each node counts the seconds on its disk, and tells the others.
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    dev.interrupt().await;
    for node in early {
        fs::remove_dir_all(data.join(node)).unwrap();
        fs::rename(folder.join(node), data.join(node)).unwrap();
    }
    let dev = Dev::start(folder, &flags).await;
    count(&dev, 3);
    dev.interrupt().await;
}

#[tokio::test]
async fn it_publishes_on_every_save_and_shows_the_games_log() {
    let (_turn, folder, port) = (take_turn().await, tempfile::tempdir().unwrap(), Port::reserve_for_dev());
    let save = |text: &str| {
        fs::write(folder.path().join("draft"), text).unwrap();
        fs::rename(folder.path().join("draft"), folder.path().join("index.ts")).unwrap();
    };
    save(GAME);
    let mut dev = Dev::start(folder.path(), &["--port", &port.address.port().to_string()]).await;
    let client = Client::builder([&dev.url]).connect().await.unwrap();
    let count = async || client.call("count", json!({})).await.unwrap().value.as_number().unwrap();
    assert_eq!(count().await, 1.0);
    dev.wait_for("] counted to 1").await;

    save(&GAME.replace("+ 1;", "+ ;"));
    dev.wait_for("index.ts:5").await;
    assert_eq!(count().await, 2.0);

    assert!(!dev.output().contains("begin an empty world"));
    save(&GAME.replace(", count: t.u32()", ""));
    dev.wait_for("begin an empty world").await;

    // Bug plugs-5.
    fs::write(folder.path().join("old.cjs"), "require('./new.mjs');").unwrap();
    fs::write(folder.path().join("new.mjs"), "export default 1;").unwrap();
    save(&format!("{GAME} import './old.cjs';"));
    dev.wait_for("new.mjs is an ES module").await;

    save(&GAME.replace("+ 1;", "+ 10;"));
    dev.wait_for("Published version 2").await;
    assert_eq!(count().await, 12.0);
    let output = dev.run(&["call", "count", "--as", "5"]);
    assert!(output.contains("10"), "{output}");
    dev.interrupt().await;
}

/// Bug logic-23.
#[tokio::test]
async fn a_save_is_judged_as_a_publish_is() {
    let (_turn, folder, port) = (take_turn().await, tempfile::tempdir().unwrap(), Port::reserve_for_dev());
    let save = |more: &str| {
        let head = r#"import { everyZone, onZoneStart, shared, t } from "zonedb";
            export const price = shared({ id: t.key() });"#;
        fs::write(folder.path().join("draft"), format!("{head} export const {more};")).unwrap();
        fs::rename(folder.path().join("draft"), folder.path().join("index.ts")).unwrap();
    };
    save("wage = everyZone(60000, () => {})");
    let mut dev = Dev::start(folder.path(), &["--port", &port.address.port().to_string()]).await;
    fs::write(folder.path().join("prices.json"), r#"{ "price": [{ "id": 1 }] }"#).unwrap();
    dev.run(&["share", "prices.json"]);

    save("pay = everyZone(60000, () => {})");
    dev.wait_for("Published version 2").await;
    assert!(dev.output().contains("`pay` may repeat what `wage` has done"), "{}", dev.output());
    // Bug plugs-15.
    let bindings = folder.path().join("page/bindings.ts");
    fs::create_dir_all(folder.path().join("page")).unwrap();
    fs::write(&bindings, "// Written by `zonedb generate` for the game that runs.").unwrap();
    save("camp = shared({ id: t.key() }), settle = onZoneStart(() => {})");
    dev.wait_for("was not published: the start hook `settle` would run before").await;
    assert_eq!(
        fs::read_to_string(&bindings).unwrap(),
        "// Written by `zonedb generate` for the game that runs."
    );
    dev.interrupt().await;
}

#[tokio::test]
async fn saving_the_same_text_tries_a_failed_publish_again() {
    let (_turn, folder, port) = (take_turn().await, tempfile::tempdir().unwrap(), Port::reserve_for_dev());
    let (game, bindings) = (folder.path().join("index.ts"), folder.path().join("page/bindings.ts"));
    fs::write(&game, GAME).unwrap();
    // The publish fails for a reason outside the game: its bindings cannot be written.
    fs::create_dir_all(&bindings).unwrap();
    let mut dev = Dev::start(folder.path(), &["--port", &port.address.port().to_string()]).await;
    dev.wait_for("Save to try again").await;
    assert!(!dev.output().contains("is running index.ts"), "it claims to run a game that was refused");
    fs::remove_dir(&bindings).unwrap();
    File::options().write(true).open(&game).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    dev.wait_for("Published version 1").await;
    dev.interrupt().await;
}

#[tokio::test]
async fn it_takes_the_grids_size_serves_shared_code_and_logs_every_exception() {
    const BUGGY: &str = r#"import { call, handler, t, table } from "zonedb";
import { REASON } from "./shared/rules.js";
export const player = table({ id: t.key() });
export const crash = call(player, { n: t.u32() }, (ctx, { n }) => { throw new Error(`${REASON} ${n}`); });
export const poke = call(player, {}, (ctx) => ctx.send(player, ctx.insert(player, { id: ctx.key }), poked));
export const poked = handler({}, () => { throw "ticklish"; }).returned(() => {});
"#;
    let (_turn, folder, port) = (take_turn().await, tempfile::tempdir().unwrap(), Port::reserve_for_dev());
    fs::create_dir(folder.path().join("shared")).unwrap();
    fs::write(folder.path().join("shared/rules.ts"), "export const REASON: string = 'broken';").unwrap();
    fs::write(folder.path().join("index.ts"), BUGGY).unwrap();
    let port = port.address.port().to_string();
    let mut dev = Dev::start(folder.path(), &["--port", &port, "--zones", "3x2", "--zone-size", "100"]).await;
    assert!(dev.output().contains("3 by 2 zones of 100 m"));
    let script =
        ureq::get(format!("http://127.0.0.1:{port}/shared/rules.js")).config().proxy(None).build().call();
    assert!(script.unwrap().body_mut().read_to_string().unwrap().contains("REASON = \"broken\""));

    let client = Client::builder([&dev.url]).connect().await.unwrap();
    futures_util::future::join_all((0..500).map(|n| client.call("crash", json!({ "n": n })))).await;
    client.call("poke", json!({})).await.unwrap();
    dev.wait_for("`poked` failed: index.ts:6: ticklish").await;
    let output = dev.output();
    assert!((0..500).all(|n| output.contains(&format!("the call `crash` failed: index.ts:4: broken {n}\n"))));
    dev.interrupt().await;

    let output = zonedb().args(["dev", "--zones", "2x2"]).current_dir(folder.path()).output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("its grid cannot change"));
}

#[tokio::test]
async fn a_running_world_gets_a_shared_table_and_its_file_is_loaded_on_every_save() {
    let (_turn, folder, port) = (take_turn().await, tempfile::tempdir().unwrap(), Port::reserve_for_dev());
    let save = |name: &str, text: &str| {
        fs::write(folder.path().join("draft"), text).unwrap();
        fs::rename(folder.path().join("draft"), folder.path().join(name)).unwrap();
    };
    save("index.ts", GAME);
    let mut dev = Dev::start(folder.path(), &["--port", &port.address.port().to_string()]).await;
    let config = fs::read_to_string(folder.path().join("zonedb-data/config.toml")).unwrap();
    assert!(config.contains(&format!(":{}\"", port.address.port() + 4)), "the nodes follow --port");
    let rule = "import { shared } from 'zonedb'; export const rule = shared({ id: t.key(), step: t.u32() });";
    save("shared-tables.json", r#"{ "rule": [{ "id": 1, "step": 7 }] }"#);
    save("index.ts", &(GAME.replace("+ 1;", "+ ctx.get(rule, 1)!.step;") + rule));
    dev.wait_for("1 rows written, and 0 deleted").await;
    let client = Client::builder([&dev.url]).connect().await.unwrap();
    let count = async || client.call("count", json!({})).await.unwrap().value.as_number().unwrap();
    assert_eq!(count().await, 7.0);

    save("shared-tables.json", r#"{ "rule": [{ "id": 1, "step": 100 }, { "id": 2, "step": 0 }] }"#);
    dev.wait_for("2 rows written").await;
    assert_eq!(count().await, 107.0);

    // Bug wires-5. The file that has just been loaded was meant for this game.
    let migration = "import { migrate } from 'zonedb';
        export const toCents = migrate(rule, (row) => ({ step: row.step * 100 }));";
    save("index.ts", &(GAME.replace("+ 1;", "+ ctx.get(rule, 1)!.step;") + rule + migration));
    dev.wait_for("Published version 3").await;
    eventually("the file's step", async || (count().await - count().await == -100.0).then_some(())).await;
    dev.interrupt().await;
}

#[tokio::test]
async fn it_goes_on_after_a_week_away_and_after_a_suspension() {
    const WEEK: i64 = 7 * 86_400;
    let (_turn, folder, port) = (take_turn().await, tempfile::tempdir().unwrap(), Port::reserve_for_dev());
    let (args, path) = (["--port", &port.address.port().to_string()], |name| folder.path().join(name));
    fs::write(path("index.ts"), GAME).unwrap();
    // The library puts the wall clock of dev and its servers so many seconds ahead.
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/audit/clock.c");
    let built =
        Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(path("clock.so")).status();
    assert!(built.unwrap().success());
    let clock = File::create(path("clock")).unwrap();
    let set_clock = |seconds: i64| clock.write_all_at(&seconds.to_ne_bytes(), 0).unwrap();
    let start = async || {
        let mut command = zonedb();
        command.env("LD_PRELOAD", path("clock.so")).env("AUDIT_CLOCK", path("clock"));
        Dev::start_as(command, folder.path(), &args).await
    };
    let count = async |dev: &Dev| {
        let call =
            async || Client::builder([&dev.url]).connect().await.ok()?.call("count", json!({})).await.ok();
        eventually("a new player's call", call).await
    };

    set_clock(0);
    let dev = start().await;
    count(&dev).await;
    // A node stores its time once a second.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    dev.interrupt().await;

    set_clock(WEEK);
    let mut dev = start().await;
    dev.wait_for("the world goes on from").await;
    count(&dev).await;
    let before = dev.output().matches("the world goes on from").count();
    set_clock(WEEK + 3600);
    let has_accepted =
        async || (dev.output().matches("the world goes on from").count() > before).then_some(());
    eventually("the suspension to be accepted", has_accepted).await;
    count(&dev).await;
    dev.interrupt().await;
}

#[tokio::test]
async fn it_overwrites_no_file_of_its_developers_and_empties_no_shared_table() {
    let (_turn, folder, port) = (take_turn().await, tempfile::tempdir().unwrap(), Port::reserve_for_dev());
    let save = |name: &str, text: &str| {
        fs::write(folder.path().join("draft"), text).unwrap();
        fs::rename(folder.path().join("draft"), folder.path().join(name)).unwrap();
    };
    let own = ["page/bindings.ts", "page/index.html", "zonedb-data/page/index.html"];
    for name in own {
        fs::create_dir_all(folder.path().join(name).parent().unwrap()).unwrap();
        save(name, "Mine.");
    }
    let port = port.address.port().to_string();
    Dev::start(folder.path(), &["--port", &port]).await.interrupt().await;
    assert_eq!(fs::read_to_string(folder.path().join(own[2])).unwrap(), "Mine.");
    fs::remove_dir_all(folder.path().join("zonedb-data")).unwrap();

    save("index.ts", r#"import { shared, t } from "zonedb"; export const price = shared({ id: t.key() });"#);
    save("shared-tables.json", r#"{ "price": [{ "id": 1 }] }"#);
    let mut dev = Dev::start(folder.path(), &["--port", &port]).await;
    assert_eq!(fs::read_to_string(folder.path().join(own[0])).unwrap(), "Mine.");
    save("shared-tables.json", r#"{ "price": [] }"#);
    dev.wait_for("--discard price").await;
    assert!(dev.run(&["share", "--discard", "price"]).contains("1 deleted"));
    dev.interrupt().await;
}

#[tokio::test]
async fn it_names_a_function_that_it_throttles() {
    let (_turn, folder, port) = (take_turn().await, tempfile::tempdir().unwrap(), Port::reserve_for_dev());
    let endless = "export const spin = call(player, {}, () => { for (;;); });";
    fs::write(folder.path().join("index.ts"), format!("{GAME}{endless}")).unwrap();
    let dev = Dev::start(folder.path(), &["--port", &port.address.port().to_string()]).await;
    let guest = Client::builder([&dev.url]).connect().await.unwrap();
    // Calls that come together run up a debt, however slowly their answers come back.
    let warning = eventually("the warning", async || {
        let spin = || guest.call("spin", json!({}));
        _ = tokio::join!(spin(), spin(), spin(), spin(), spin(), spin());
        dev.output().lines().find(|line| line.contains("more than its share of time")).map(String::from)
    });
    let warning = warning.await;
    assert!(warning.contains("function: spin") && warning.contains("shard: "), "{warning}");
    dev.interrupt().await;
}
