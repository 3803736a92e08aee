use crate::mailbox::{Letter, Sender, last_words};

fn puts(mut sender: Sender<char>) -> Vec<(u64, Letter<char>)> {
    let mut puts = Vec::new();
    while let Some((position, letter)) = sender.poll_put() {
        puts.push((position, *letter));
        sender.handle_ack();
    }
    puts
}

#[test]
fn a_letter_waits_until_the_one_before_it_is_acknowledged() {
    let mut sender = Sender::at(3);
    sender.send('a');
    assert_eq!(sender.poll_put(), Some((3, &Some('a'))));
    sender.send('b');
    assert_eq!(sender.poll_put(), Some((3, &Some('a'))));
    assert_eq!(puts(sender), [(3, Some('a')), (4, Some('b'))]);
}

#[test]
fn a_restart_repeats_the_last_letter_and_leaves_the_next_place_to_a_late_put() {
    let mut sender = Sender::resume(2, Some(Some('b')));
    sender.send('c');
    assert_eq!(puts(sender), [(1, Some('b')), (2, None), (3, Some('c'))]);
    assert_eq!(puts(Sender::resume(0, None)), [(0, None)]);
}

#[test]
fn the_last_words_are_those_before_each_blank_and_at_the_end() {
    let letters = [Some('a'), Some('b'), None, None, Some('c'), None, Some('d'), Some('e')];
    assert_eq!(String::from_iter(last_words(&letters)), "bce");
}
