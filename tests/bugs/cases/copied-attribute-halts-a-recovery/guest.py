import os
import shutil
import time

for number in range(150):
    shutil.copy2("template", f"copies/{number}")
    time.sleep(0.02)
print(len(os.listdir("copies")))
