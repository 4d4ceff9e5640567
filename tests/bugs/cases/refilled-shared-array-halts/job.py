import multiprocessing


def overwrite(array):
    array[:] = range(1000, 1100)


def show(array):
    print(sum(array))


if __name__ == "__main__":
    context = multiprocessing.get_context("spawn")
    array = context.RawArray("i", 100)
    for first, work in (1, overwrite), (2, show):
        array[:] = range(first, first + 100)
        worker = context.Process(target=work, args=(array,))
        worker.start()
        worker.join()
