//! What damage to a backup's file costs.

use std::{io::Write, ops::Range, os::unix::fs::symlink};

use super::{archive::write_backup, *};

const DATA_KIND: u8 = 0;
const FRAME_HEADER_BYTES: usize = 5;

/// A store at `command_version` with two recorded segments, and little else.
fn create_store(command_version: u32) -> (Workload, tempfile::TempDir, Store) {
    let mut workload = Workload::new(7);
    (workload.log)
        .extend((4..=command_version).map(|version| (Command::RaiseCommandVersion(version), None)));
    for payload_bytes in [5 << 20, 10, 5 << 20, 5 << 20] {
        workload.accept_request(payload_bytes);
        workload.finish_request();
    }
    // This records the first segment.
    workload.prune_requests(1);
    for _ in 0..2 {
        workload.accept_request(5 << 20);
        workload.finish_request();
    }
    let (directory, mut store) = workload.create_store(None);
    assert_eq!(list_records(&mut store).len(), 2);
    (workload, directory, store)
}

/// Returns the kind and the range of each of the first `count` frames' content.
fn list_frames(content: &[u8], mut offset: usize, count: usize) -> Vec<(u8, Range<usize>)> {
    let read_frame = |_| {
        let (kind, length): (u8, u32) =
            borsh::from_slice(&content[offset..][..FRAME_HEADER_BYTES]).unwrap();
        offset += FRAME_HEADER_BYTES + length as usize;
        (kind, offset - length as usize..offset)
    };
    (0..count).map(read_frame).collect()
}

/// Returns the number of lost segments. The store has each id, and without a loss each request.
fn restore_with_loss(workload: &Workload, path: &Path) -> io::Result<usize> {
    let directory = tempfile::tempdir()?;
    let mut store = Store::open(directory.path())?;
    let lost_count = BackupFile::open(path)?.restore_into(&mut store, true)?;
    let reader = store.get_reader();
    for request in &workload.requests[1..] {
        assert!(reader.get_request_summary(&request.header.id)?.is_some());
    }
    let is_lost = |request: &&Arc<Request>| reader.get_request(&request.header.id).is_err();
    assert_eq!(
        workload.requests[1..].iter().filter(is_lost).count(),
        lost_count
    );
    Ok(lost_count)
}

fn write_with_flipped_bit(path: &Path, content: &[u8], offset: usize) {
    let mut file = fs::File::create(path).unwrap();
    for part in [
        &content[..offset],
        &[content[offset] ^ 1],
        &content[offset + 1..],
    ] {
        file.write_all(part).unwrap();
    }
}

#[test]
fn flipped_bit_in_a_single_file_costs_at_most_its_segment() {
    for command_version in [4, 5] {
        let (workload, directory, mut store) = create_store(command_version);
        let path = directory.path().join("backups/whole");
        fs::create_dir(path.parent().unwrap()).unwrap();
        write_backup(&mut store, &path, false);
        let (content, stream_bytes) = (
            fs::read(&path).unwrap(),
            export_state(&mut store).unwrap().len(),
        );
        let frames = list_frames(&content, stream_bytes, 4);
        // Both copies of the stream, the table, its length and its hash.
        let mut cases =
            Vec::from([3, stream_bytes / 2, frames[3].1.end + 20].map(|offset| (offset, 0)));
        cases.extend([40, 34, 1].map(|distance| (content.len() - distance, 0)));
        for (kind, range) in [&frames[0], &frames[2]] {
            cases.extend([(range.start - 5, 0), (range.start - 2, 0)]);
            cases.push((range.start + 40, usize::from(*kind == DATA_KIND)));
        }
        for (offset, expected_count) in cases {
            write_with_flipped_bit(&path, &content, offset);
            let result = restore_with_loss(&workload, &path).map_err(|error| error.to_string());
            assert_eq!(
                result,
                Ok(expected_count),
                "version {command_version}, offset {offset}"
            );
        }
    }
}

#[test]
fn truncated_single_file_costs_only_the_segments_that_it_lacks() {
    let (workload, _directory, mut store) = create_store(5);
    let backups = tempfile::tempdir().unwrap();
    let path = backups.path().join("whole");
    write_backup(&mut store, &path, false);
    let content = fs::read(&path).unwrap();
    let frames = list_frames(&content, export_state(&mut store).unwrap().len(), 4);
    for (length, expected_count) in [
        (frames[3].1.end, 0),
        (frames[3].1.end - 1, 1),
        (frames[1].1.end, 2),
    ] {
        fs::write(&path, &content[..length]).unwrap();
        assert_eq!(restore_with_loss(&workload, &path).unwrap(), expected_count);
    }
}

/// Release 0.4.0 writes and reads one data file for each segment, right after the stream.
#[test]
fn backup_before_the_raise_has_the_layout_of_release_0_4() {
    let (workload, _directory, mut store) = create_store(4);
    let (backups, stream) = (
        tempfile::tempdir().unwrap(),
        export_state(&mut store).unwrap(),
    );
    let path = backups.path().join("backup");
    write_backup(&mut store, &path, false);
    let content = fs::read(&path).unwrap();
    let frames = list_frames(&content, stream.len(), 2);
    assert!(frames.iter().all(|(kind, _)| *kind == DATA_KIND));
    fs::write(&path, &content[..frames[1].1.end]).unwrap();
    assert_eq!(restore_with_loss(&workload, &path).unwrap(), 0);

    write_backup(&mut store, &path, true);
    assert!(fs::read(&path).unwrap() == stream);
}

#[test]
fn backup_in_a_directory_survives_damage_to_its_state_and_is_found_through_a_link() {
    let (workload, _directory, mut store) = create_store(5);
    let [backups, links] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (path, link) = (backups.path().join("backup"), links.path().join("latest"));
    write_backup(&mut store, &path, true);
    symlink(&path, &link).unwrap();
    assert_eq!(restore_with_loss(&workload, &link).unwrap(), 0);

    write_with_flipped_bit(&path, &fs::read(&path).unwrap(), 1000);
    assert!(BackupFile::open(&path).unwrap().has_damaged_state());
    assert_eq!(restore_with_loss(&workload, &path).unwrap(), 0);

    // The file is kept elsewhere, and its link is among the segments.
    fs::rename(&path, &link).unwrap();
    symlink(&link, &path).unwrap();
    assert_eq!(restore_with_loss(&workload, &path).unwrap(), 0);
}

#[test]
fn damaged_shared_index_file_is_derived_again() {
    let (_, _directory, mut store) = create_store(5);
    let backups = tempfile::tempdir().unwrap();
    write_backup(&mut store, &backups.path().join("first"), true);
    let path = (list_files(&backups.path().join("segments"), "index").pop_first()).unwrap();
    let content = fs::read(&path).unwrap();
    write_with_flipped_bit(&path, &content, 40);
    assert_eq!(
        write_backup(&mut store, &backups.path().join("second"), true),
        0
    );
    assert_eq!(fs::read(&path).unwrap(), content);
}

#[test]
fn enlarged_shared_file_is_refused_by_its_size() {
    let (_, _directory, mut store) = create_store(5);
    let backups = tempfile::tempdir().unwrap();
    let path = backups.path().join("backup");
    write_backup(&mut store, &path, true);
    let data_path = (list_files(&backups.path().join("segments"), "data").pop_first()).unwrap();
    let file = fs::File::options().write(true).open(data_path).unwrap();
    file.set_len(64 << 20).unwrap();
    let backup = BackupFile::open(&path).unwrap();
    let error = (backup.read_data_file(&backup.get_records()[0])).unwrap_err();
    assert!(error.to_string().contains("expected at most"), "{error}");
}
