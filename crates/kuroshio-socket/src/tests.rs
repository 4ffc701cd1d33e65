use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::time::timeout;

use super::*;

type Wakers = Arc<Mutex<Vec<Waker>>>;

/// Returns a sender, a stream whose next read is deferred, and the wakers of its deferred reads.
async fn connect_streams() -> (TcpStream, AcknowledgingStream, Wakers) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    sender.set_nodelay(true).unwrap();
    let wakers = Wakers::default();
    let host_wakers = wakers.clone();
    let mut stream = AcknowledgingStream::new(listener.accept().await.unwrap().0, move |waker| {
        host_wakers.lock().push(waker);
        true
    });
    sender.write_all(&[0; MIN_DEFERRED_READ_BYTES]).await.unwrap();
    assert_eq!(stream.read(&mut [0; 4096]).await.unwrap(), MIN_DEFERRED_READ_BYTES);
    (sender, stream, wakers)
}

fn count_buffered_bytes(stream: &AcknowledgingStream) -> usize {
    SockRef::from(&stream.socket.0.lock().socket).peek(&mut [MaybeUninit::uninit(); 4096]).unwrap_or(0)
}

#[tokio::test]
async fn input_stays_in_the_socket_until_the_end_of_the_tick_and_is_returned_once() {
    let (mut sender, mut stream, wakers) = connect_streams().await;
    sender.write_all(&[1; 1000]).await.unwrap();
    assert_eq!(stream.read(&mut [0; 4096]).await.unwrap(), 1000);
    timeout(Duration::from_millis(10), stream.read(&mut [0; 4096])).await.unwrap_err();
    assert_eq!(count_buffered_bytes(&stream), 1000);
    wakers.lock().drain(..).for_each(Waker::wake);
    assert_eq!(count_buffered_bytes(&stream), 0);

    stream.get_quick_ack_flag().store(true, Relaxed);
    sender.write_all(&[2; 1000]).await.unwrap();
    assert_eq!(stream.read(&mut [0; 4096]).await.unwrap(), 1000);
    assert_eq!(count_buffered_bytes(&stream), 0);
}

#[tokio::test]
async fn close_with_peeked_input_does_not_reset_the_connection() {
    let (mut sender, mut stream, wakers) = connect_streams().await;
    sender.write_all(&[1; 1000]).await.unwrap();
    assert_eq!(stream.read(&mut [0; 4096]).await.unwrap(), 1000);
    drop((stream, wakers));
    assert_eq!(sender.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn read_that_exhausts_the_budget_of_its_task_needs_no_further_input() {
    // Tokio gives a task 128 operations per poll.
    for operation_count in 120..128 {
        let (mut sender, mut stream, _wakers) = connect_streams().await;
        sender.write_all(&[1; 1000]).await.unwrap();
        tokio::time::sleep(Duration::from_millis(5)).await;
        for _ in 0..operation_count {
            tokio::task::coop::consume_budget().await;
        }
        let result = timeout(Duration::from_secs(5), stream.read(&mut [0; 4096])).await;
        assert!(matches!(result, Ok(Ok(1000))), "{result:?} after {operation_count} operations");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_writes_and_ticks_neither_lose_nor_repeat_a_byte() {
    let (mut sender, mut stream, wakers) = connect_streams().await;
    let expected = Vec::from_iter((0..500_000_u32).flat_map(u32::to_le_bytes));
    let input = expected.clone();
    tokio::spawn(async move {
        for chunk in input.chunks(701) {
            sender.write_all(chunk).await.unwrap();
        }
    });
    // Peeked input can close the receive window, so the ticks must continue after the last write.
    tokio::spawn(async move {
        loop {
            let due_wakers = std::mem::take(&mut *wakers.lock());
            due_wakers.into_iter().for_each(Waker::wake);
            tokio::task::yield_now().await;
        }
    });
    let mut output = Vec::new();
    for buffer_bytes in [300, 701, 1000, 4096, 100_000, 200_000, 1].into_iter().cycle() {
        let mut buffer = vec![0; buffer_bytes];
        match stream.read(&mut buffer).await.unwrap() {
            0 => break,
            size_bytes => output.extend_from_slice(&buffer[..size_bytes]),
        }
    }
    assert!(
        output == expected,
        "the {} received bytes differ from the {} sent ones",
        output.len(),
        expected.len()
    );
}
